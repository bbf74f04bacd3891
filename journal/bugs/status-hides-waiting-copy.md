# `status` did not say why an original and a copy formed no majority

**Found by** an independent test of the storage tier. Three nodes started on one original, one current copy and one outdated copy, which was discarded. Nothing committed.
`status` said that no leader answers although two voters do, and that the third node, which was running, does not answer. Only the copy's log had the cause.

**Cause.** The wait is [necessary](old-copy-with-unmounted-witness.md): the same disks result if the copy lacks a commit that only the discarded store's original had.
But without a system leader, `status` knew of each node only whether its registered store answers.

**Fix.** A copy that waits says so in its answer. `status` names it with the remedy, and tells a node with another store from one that is silent.

**Cost.** One optional wire field.

**Test.** `TestStatusNamesACopyThatWaitsForADiscardedStore`.
