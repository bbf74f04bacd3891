# A large value on slow links caused elections

**Found by** a review of replaced tests, by arithmetic. At 4 MB/s one value of 4 MiB caused 6 pre-votes in the simulated network.

**Cause.** Heartbeats wait behind the entry. That counted as silence, as an outdated round trip, and as the lag of a slow node.

**Fix.** Silence is not counted while one message is arriving. `TestLargeTransactionOnSlowLinksCausesNoElection` then failed after an unrelated change of its schedule, and
had elections with 8 of 12 seeds. So long round trips that follow a large entry are ignored too, and none of the 12 has one. Both exemptions last at most 3 s.

The guarantees still excused a node that hangs in a large commit, for a mechanism that was gone. [stalled-pebble-sync.md](stalled-pebble-sync.md) covers such a node, and the exception is removed.

**Cost.** A node whose link turns slow while it sends large entries is replaced up to 3 s later.

**Still open.** A transaction that occupies the links for over 3 s deposes its leader (`TestKnownIssueSeveralLargeValuesOnSlowLinksCauseElections`). Without a bound, one slow node would keep its regions.

**Test.** `TestValueThatTakesItsLinkASecondCausesNoElection`.
