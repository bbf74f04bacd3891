# A large value on slow links caused elections

**Found by** a review of replaced tests, by arithmetic. At 4 MB/s one value of 4 MiB caused 6 pre-votes in the simulated network.

**Cause.** Heartbeats wait behind the entry. That counted as silence, as an outdated round trip, and as the lag of a slow node.

**Fix.** Silence is not counted while one message is arriving. `TestLargeTransactionOnSlowLinksCausesNoElection` then failed after an unrelated change of its schedule, and
had elections with 8 of 12 seeds. So long round trips that follow a large entry are ignored too, and none of the 12 has one. Both exemptions last at most 3 s.

The guarantees still excused a node that hangs in a large commit, for a mechanism that was gone. [stalled-pebble-sync.md](stalled-pebble-sync.md) covers such a node, and the exception is removed.

**The exemptions were not enough.** A transaction that occupied the links for over 3 s still deposed its leader, and without that bound one slow node would keep its regions. Many small rows
had no exemption at all, and every other region on the link waited. The cause is the queue, so the second fix removes the queue, and the exemption for round trips.

| Option | Verdict |
|---|---|
| Propose one large part at a time | One value still takes a second, and concurrent transactions fill the link again |
| A second TCP connection for large appends | It reorders the appends of a region, and shares the queue of the slow hop |
| A fixed window of fragments | 128 KiB keeps a link of 4 MB/s below the 60 ms at which a node counts as lagging, but carries 1.6 MB/s over a round trip of 80 ms |
| **Fragments, with a window from the measured rate** | Chosen. The window follows the best recent sample, so a busy process, whose acknowledgements are late, does not shrink it |

Heartbeats now pass a large entry, and Raft repeats a probe after each of their answers, so the stream drops an append that it already holds.

**Cost.** Two more copies of each large append. Loading 900 MiB into three nodes took 41.6, 44.2 and 42.4 s of CPU before, and 42.6, 41.3 and 46.5 s after, in alternating runs on busy cores. A link that suddenly
turns slow keeps its window for some seconds. Until the cluster version has risen, appends travel whole and have no exemption.

**Tests.** `TestSeveralLargeValuesOnSlowLinksCauseNoElection`, `TestManyRowsOnSlowLinksCauseNoElection`, and the scenarios `fragments-under-*`. The expected failure had allowed 10 s for a commit whose bytes
need 12.6 s on their two links, so the test now derives its timeout.
