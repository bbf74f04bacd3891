# A standby took over the jobs after up to 3 s

**Found by** an independent test of functions: 9 of 30 kills delayed a job by over 2 s.

**Cause.** A standby needed to see one job in two looks, 1 to 1.5 s apart. A kill just after a look cost two such intervals.

**Fix.** It looks every 200 ms while a job is due, and takes over 1 to 1.5 s after it first saw the oldest one.

**Cost.** Up to five reads of one key a second on each standby.

**Test.** `TestStandbyTakesOverWithinTwoSeconds`.
