# A slow reader got every old value, and was then dropped

**Found by** an independent test of the gateway.

**Cause.** Values coalesce, and progress shows, only when the kernel refuses or accepts bytes. It first queued up to 4 MiB, with the pings behind them.

**Fix.** `TCP_NOTSENT_LOWAT` limits the unsent bytes to 32 KiB, and leaves those in flight to TCP. HTTP responses renew their deadline for each 32 KiB.

**Cost.** One system call for each connection, and more for a large response.

**Test.** `TestKernelQueuesFewOldValuesForASlowReader`.
