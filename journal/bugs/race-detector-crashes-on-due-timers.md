# Tests in virtual time could crash under the race detector

**Found by** a run of `.ci/run` on busy cores.

**Symptom.** A segmentation fault in `runtime.(*timer).modify`, in `TestFollowerKeepsItsContractOnAnUnreliableNetwork`.

**Cause.** By the source of Go 1.26: in a `synctest` bubble, a timer that is already due runs on its caller, with the one race context of the bubble's timers. Two threads can use that context at once.

**Fix.** Such timers wait a nanosecond, or are a `go` statement. A runtime that prints each such call listed them. That list missed the timers of channels, which run in `select`: the gateway's tests later crashed
once in `runtime.(*timer).maybeRunChan`. The client's three such timers, 24,000 of those calls in all tests, now wait too. About 200 remained, nearly all of the ticker that renews a server's lease. A later run crashed there, so that loop now waits too.
The last three were the pause between two folds, and the grace period in two tests of actions. One run of all packages that use `synctest` showed no others.

**Cost.** None.

**Test.** None: each crash was seen once, and is not reproducible at will.
