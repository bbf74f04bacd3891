# A follower that swept during a resumable snapshot brought a deleted row back

**Found by** an independent test of merges and snapshots on processes.

**Symptom.** After two restarts of one follower, and with that follower as leader, a query returned revision 11 of a row that had been deleted after revision 20.

**Cause.** A piece ends after any engine key. The first piece had the tombstone and the newest versions, which the follower's unfinished sweep deleted. The second piece brought the older versions, without a tombstone.

**Why the tests missed it.** In the model each piece was one key. The simulation rewrote all its keys, and one step of 4,096 versions ended any of its sweeps.

**Fix.** A replica starts and finishes no step of a sweep while it has a partial snapshot, also after a restart. It releases the store's turn to sweep meanwhile.

**Not done.** Ending pieces only between user keys. The model, whose pieces now end after any version, is safe without that, and the versions of a hot key would make a piece unbounded.
A row that has already returned stays: nothing tells it from a row that was never deleted, except the other replicas.

**Tests.** The defect `sweep-continues-between-pieces` of the model `internal/testing/model/snapshot`. The simulation now has keys that get no later write, sweeps of 3 versions a step, and a check at each write of the disk.
Without the fix, `sweeps-during-snapshots` fails that check in 28 of 30 seeds (breakage `sweep-between-pieces`). With the check off too, a deleted row returns in 4 of 300 seeds.
