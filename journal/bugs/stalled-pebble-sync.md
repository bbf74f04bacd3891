# A leader that was blocked in a write to Pebble kept its region

**Found by** an independent test of the storage tier. One sync of 25 s on one of three nodes stopped commits for 24 s, with a healthy status.

**Cause.** Only reads and syncs of the write-ahead log were timed. Pebble blocks every commit while it switches memtables, and the store's heartbeats went on.

**Fix.** Every 100 ms the node looks for regions that are still in the same call of their handler, whatever they wait for. It resigns for a leader after 800 ms, and hands over
everything if a second region is blocked too. The outage was then 0.8 to 1.0 s in three runs.

Two first attempts fell short. Handing over everything for one blocked leader delayed commits of other regions by 54 ms, against a test's 40 ms. And the followers of a resigned leader
split their votes and waited for its answer, so that a push took 1.94 s. They now leave it out, and the worst of 300 simulated runs is 1.05 s.

**Cost.** A leader that only lacks CPU for 800 ms in one call is replaced too.

**Tests.** The scenario `stalled-commits`. `TestStalledDiskReadDelaysNoOtherRegion` required that a leader blocked for 5 s is not replaced. It now requires an election in
exactly that region, with the same bounds for the others.
