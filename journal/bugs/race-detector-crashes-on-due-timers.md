# Tests in virtual time could crash under the race detector

**Found by** a run of `.ci/run` on busy cores.

**Symptom.** A segmentation fault in `runtime.(*timer).modify`, in `TestFollowerKeepsItsContractOnAnUnreliableNetwork`.

**Cause.** By the source of Go 1.26: in a `synctest` bubble, a timer that is already due runs on its caller, with the one race context of the bubble's timers. Two threads can use that context at once.

**Fix.** Such timers wait a nanosecond, or are a `go` statement. A runtime that prints each such call listed them.

**Cost.** None.

**Test.** None: the crash was seen once, and is not reproducible at will.
