# A repair never ended on a link of 10 to 40 Mbit/s

- **Found by** an independent test of the core. One of three nodes returned with an empty disk.
- **Symptom.** At 10 Mbit/s, none of 12 regions of 2 MB was repaired after 101 s. At 20 Mbit/s, two senders of one region handed its leadership back and forth.
- **Cause.** Snapshot chunks bypassed the window of large appends, so heartbeats waited behind up to 2 MiB. The peer counted as down, or the sender as slow, and either ends a transfer.
- **Fix.** From cluster version 23, chunks of 64 KiB or more use that window, in fragments of 16 KiB, with 20 ms of queueing. Those two repairs now end within 38 and 33 s, on real nodes behind `tc htb`.
- **Failed attempts.** With the rules for appends, and with 20 ms alone, the sender of one region still counted as slow. The link is idle before each chunk, so the shaper probably passed a burst, which the window took for the link's rate.
  Limiting the window to twice what has been in flight ended that. The window is also rounded up to whole fragments, since on a long path it grows by less than one in a round trip.
- **Cost.** The window has to open first. In the simulation, with round trips of 100 ms, 12 MB in 12 regions take 4.1 s instead of 2.7 s, and in one region 6.7 s instead of 5.9 s. The recipient of a repair at 10 Mbit/s may still count as slow meanwhile.
- **Test.** `TestRepairOnSlowLinksTakesLittleMoreThanItsBytes`, `TestRepairOnLongPathsOpensItsWindow`.

## The window took jitter or a longer path for its queue

- **Found by** two independent tests of that fix.
- **Symptom.** After a round trip had risen from 0 to 50 ms, a repair took 40 s instead of 11 s, and under writes it did not end in 100 s. With 0 to 60 ms of jitter each way, 50 MB took 78 s instead of 12 s.
- **Cause.** The window aimed at 20 ms above the shortest round trip since both nodes started. If even an empty link took longer, it stayed at 32 KiB.
- **Fix.** After a late acknowledgement, at most once a second and once in 20 round trips, a snapshot drains its window and sends one byte. The shorter of the last two such probes is the round trip of its path.
- **Result,** one run each on real nodes that shared four busy cores: 11 s after the rise, 28 s under writes, 21 s with the jitter. The repairs at 10 and 20 Mbit/s above took 39 and 27 s.
- **Failed attempts.** A probe that only restarted the minimum left 52 s with the jitter. A probe each second, needed or not, gave 14 s there, but 55 s against 42 s on a steady round trip of 200 ms.
- **Cost.** A probe idles the link for a round trip. It includes the queues of other streams, so snapshots that share a link queue for up to 20 ms each. A sender to two nodes at 20 Mbit/s then counted as slow once, and the repair ended in 40 s.
- **Test.** `TestRepairOpensItsWindowAfterItsPathGrowsDuringTheTransfer` took 24 s before, against a bound of 8. No test has jitter.
