# A repair never ended on a link of 10 to 40 Mbit/s

- **Found by** an independent test of the core. One of three nodes returned with an empty disk.
- **Symptom.** At 10 Mbit/s, none of 12 regions of 2 MB was repaired after 101 s. At 20 Mbit/s, two senders of one region handed its leadership back and forth.
- **Cause.** Snapshot chunks bypassed the window of large appends, so heartbeats waited behind up to 2 MiB. The peer counted as down, or the sender as slow, and either ends a transfer.
- **Fix.** From cluster version 23, chunks of 64 KiB or more use that window, in fragments of 16 KiB, with 20 ms of queueing. Those two repairs now end within 38 and 33 s, on real nodes behind `tc htb`.
- **Failed attempts.** With the rules for appends, and with 20 ms alone, the sender of one region still counted as slow. The link is idle before each chunk, so the shaper probably passed a burst, which the window took for the link's rate.
  Limiting the window to twice what has been in flight ended that. The window is also rounded up to whole fragments, since on a long path it grows by less than one in a round trip.
- **Cost.** The window has to open first. In the simulation, with round trips of 100 ms, 12 MB in 12 regions take 4.1 s instead of 2.7 s, and in one region 6.7 s instead of 5.9 s. The recipient of a repair at 10 Mbit/s may still count as slow meanwhile.
- **Test.** `TestRepairOnSlowLinksTakesLittleMoreThanItsBytes`, `TestRepairOnLongPathsOpensItsWindow`.
