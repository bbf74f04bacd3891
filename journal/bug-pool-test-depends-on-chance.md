# A test of the VM pool failed by chance

**Found by** CI: `TestVMsOfStalledRunsAreClosedBeyondTheIdleLimit` found no idle VM under the race detector.

**Cause.** The test was wrong. With the detector, `sync.Pool.Put` drops a random quarter of its items, and only a few VMs fit the test's limit.

**Fix.** The test requires idle bytes instead of idle items; those count a dropped VM until it is collected, and the test turns collection off.
`TestReleasedVMIsReused` checks that a kept VM can be taken, with up to 100 attempts. No other test reads a `sync.Pool`.

**Cost.** None.
