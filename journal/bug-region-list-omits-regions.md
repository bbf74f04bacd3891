# `region list` omitted regions without saying so

**Found by** an independent test of the storage tier. Soon after a power loss, `region list --json` printed `null` and exited with 0.

**Cause.** By reading, since the runs were not traced: a new system leader knows only the regions that have reported to it. The command waits 1.5 s for them, and then printed what it had.

**Fix.** It says on standard error that the list is incomplete, and an empty list is `[]`. It still succeeds, since the rest of the list matters most during an outage.

**Test.** `TestIncompleteListOfRegionsHasAWarning`.
