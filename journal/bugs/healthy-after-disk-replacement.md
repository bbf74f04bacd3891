# `status` was healthy right after a disk was erased

**Found by.** The chaos benchmark; an independent test of the operator's tools reproduced it.

**How it showed.** `status` was healthy 0.02 s after a node started with an empty disk. Replacing the next disk, as the runbook allowed, lost every
region's majority.

**Cause.** A store counted as live for 1.5 s after its last report. Direct probes matched answers by address, so a new store answered for the old one.

**Fix.** `status` waits for a report from each store that arrives after the command began. Every voter, also a replaced one that is still listed, must
be live and caught up. A store reports an unverified disk. Probes name the store id.

**Other options.** Probing each store directly would be faster, but the leaders' reports on their followers would stay old, and an old disk answers
with the right id. It was not built.

**Cost.** `status` takes 0.50 s (mean of ten calls in a row, four nodes). The dashboard polls, and keeps the older reports.

**Test.** `TestDisksCanBeReplacedInTurnOnceTheClusterIsHealthy`, `TestProbeIsNotAnsweredByANewStoreAtTheSameAddress`.
