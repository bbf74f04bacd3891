# A test of power losses deadlocked

**Found by** CI, where `TestStoreOpensAfterAPowerLossAtEveryPoint` hung for 30 minutes under the race detector. Of 12 processes that repeated it for 100 s, 8 hung.

**Cause.** `ReuseForWrite`, `Link` and `Lock` of Pebble's `vfs.MemFS` take its clone lock for reading twice. The test calls `CrashClone`, which takes that lock for writing, from
whichever goroutine is about to write. Go's `RWMutex` admits no reader behind a waiting writer, so a clone from a flush between the two acquisitions blocked both.
The product does not use `MemFS`.

**Fix.** The test excludes clones during those three methods. The other tests clone from the only goroutine that calls them.

**Test.** The same repetition then had no deadlock in 8 processes of 380 s each.
