# `mobile-clients` saturated the thread that delays its packets

**Found by** `chaos --preload 1 --faults mobile-clients --hold 2m` on 32 idle cores, with 32 to 36 reconnects per client and hour against a bound of 0.5.

**Cause.** The benchmark. One thread wrote all delayed packets to the TUN device, and each write runs the kernel's receive path. It was fully busy at about 60,000 packets
a second, while about 70,000 arrived. Its queue added seconds to the 60 to 160 ms that the fault states, so clients left their servers and sent still more.
The shorter heartbeat interval and the pings that bound a socket's delay have probably raised the packet rate since the fault was written; the earlier rate was not measured.

**Fix.** Four threads release packets, and all packets of a connection take the same one. Delays, losses, the workload and the bound are unchanged. A run of 40 s then
carried about 52,000 packets a second and had 0.03 reconnects per client and hour, against 92 just before the fix. The whole command had 0.01.

**Cost.** Three more polling threads while a link is impaired.

**Test.** The command above. It needs a network namespace and about 6 idle cores, so CI does not run it.
