# A store that was copied after a downgrade was refused as corrupt

**Found by** an independent test of the fix in old-disk.md. After a downgrade, `cp -a` and an upgrade, an undamaged node exited with "the files differ from INVENTORY".

**Cause.** A later OPTIONS file shows that a release without inventories has run. That test was skipped for copies, because one that is restored over its original has such a file too.

**Fix.** It is skipped only if the listed OPTIONS file still exists. Pebble removes that at each open.

**Cost.** Such a store is not checked for damage at that start. It still counts as a copy.

**Test.** `TestCopyOpensAfterAReleaseWithoutInventoriesHasOpenedIt`.
