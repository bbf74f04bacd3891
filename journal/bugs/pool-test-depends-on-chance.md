# A test of the VM pool failed by chance

**Found by** CI: `TestVMsOfStalledRunsAreClosedBeyondTheIdleLimit` found no idle VM under the race detector.

**Cause.** The test was wrong. With the detector, `sync.Pool.Put` drops a random quarter of its items, and only a few VMs fit the test's limit.

**Fix.** The test repeats its runs, with all its other assertions, until the pool has kept a VM, at most 20 times. No other test reads a `sync.Pool`.

**Failed attempt.** Requiring idle bytes instead of idle items. An independent review showed that this missed two of eight faults planted in the pool.

**Cost.** None.
