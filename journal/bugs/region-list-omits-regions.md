# `region list` omitted regions without saying so

**Found by** an independent test of the storage tier. Soon after a power loss, `region list --json` printed `null` and exited with 0.

**Cause.** A new system leader knows only the regions that have reported to it. A second test showed that the command's wait of 1.5 s for them began with the call, so an election used it up.

**Fix.** The wait begins with the first answer. If regions are missing after it, the command says on standard error that the list is incomplete, and an empty list is `[]`. It still succeeds, since the rest of the list matters most during an outage.

**Tests.** `TestStatusWaitsForReportsAfterALateElection`, `TestIncompleteListOfRegionsHasAWarning`.
