# Large appends kept their smallest window on a long path

- **Found by** a review of the [window of snapshots](repair-on-slow-link.md). 7038974d has it too.
- **Symptom.** In the simulation, with round trips of 100 ms between nodes, 8 commits of 1 MB took 6.4 s: 128 KiB for each round trip.
- **Cause.** The window grows by 40 ms over the round trip, and was rounded down to fragments of 64 KiB. Above 80 ms, two fragments never grew to three.
- **Fix.** Above a round trip of 40 ms, appends use fragments of 16 KiB and round up, as snapshots do. The commits take 1.5 s.
- **Cost.** Four times as many fragments on such paths, and up to 16 KiB more in their queue.
- **Test.** `TestLargeAppendsOnLongPathsOpenTheirWindow`.

## Open

The window's base is the shortest round trip since both nodes started. Once the path is 40 ms longer than that, it stays at 128 KiB. `TestKnownIssueLargeAppendsStaySlowAfterAPathGrows` shows it.
A prototype let appends probe the path, as snapshots do. It was dropped by argument: a probe includes the queues of the other streams on its link, so each would add its own 40 ms.
A leader that fills its link to two followers would reach 80 ms, and count as slow from 60 ms on. A minimum over recent round trips has the same fault.
