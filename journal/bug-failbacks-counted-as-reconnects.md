# `mobile-clients` counted the returns from earlier faults

**Found by** `chaos --faults pause-server,kill-server,mobile-clients`, with 14.8 reconnects per client and hour against a bound of 0.5. At scale 0.01 on 4 cores it had 47.

**Cause.** The benchmark. Clients return to their first server 10 to 70 s after they have left it, so those of the two earlier faults did so during the third. In a second run all 1,328 reconnects were returns.

**Fix.** The bound leaves out returns, and the report gives their number. A client that leaves its server because of its link still counts, now once instead of up to twice.

**Test.** The same command, which then had 0 reconnects.
