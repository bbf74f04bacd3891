# `status` was healthy with two voters of a region in one zone

**Found by.** An independent check of recorded histories under faults.

**How it showed.** A zone returned after its replicas had been rebuilt elsewhere. `status` was healthy, and the loss of the next zone stopped the
cluster.

**Cause.** Health never compared zones. Restoring the spread counted as balancing, which waits for stable stores and respects pins.

**Fix.** `status` judges the spread with the planner's own rule. Restoring it is part of repair, and replaces one voter of the fullest zone. A repair
ends a region's pin. The same steps then gave a commit after 325 ms.

**Other options.** Ignoring pins would undo `region move --to` while it runs, so a region that an operator puts into one zone stays there for ten
minutes, and `status` says so.

**Cost.** A zone that returns gets replicas at once, even if it fails again.

**Test.** `TestVotersMustBeSpreadAsFarAsTheZonesAllow`, `TestPinOutlastsLeadersAndSplitsButNotARepair`.
