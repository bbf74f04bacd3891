# `mobile-clients` counted the returns from earlier faults

**Found by** `chaos --faults pause-server,kill-server,mobile-clients`, with 14.8 reconnects per client and hour against a bound of 0.5. At scale 0.01 on 4 cores it had 47.

**Cause.** The benchmark. Clients return to their first server 10 to 70 s after they have left it, so those of the two earlier faults did so during the third. In a second run all 1,328 reconnects were returns.

**Failed attempt.** `7ce7483` left all returns out of the bound, and the same command then had 0 reconnects. A review found that weaker, since it also left out the returns
that the fault itself had caused. It is reverted.

**Open.** `mobile-clients` must run alone, or before any fault that moves clients.

**The collapse on shared cores** (slow-paths.md) has another cause. Six busy loops on the run's 4 cores for 20 s gave 115 reconnects per client and hour, and 114 with the shorter heartbeat interval. The process that
delays the packets and the generator share those cores. After 6 s of such loops, mutations took up to 25 s, and were back under 4 s after 25 s, with the links still impaired. Without the loops, 60 s had 0.04.
