# A large mutation on a slow link never committed

- **Found by** an independent test of the [relay around a slow link](slow-link-gets-no-relay.md). 7038974d has it too.
- **Symptom.** At 8 Mbit/s from a server to a leader, a mutation of 2 MB got `outcome_unknown` for as long as it was retried. The server's small mutations took 4 s meanwhile.
- **Cause.** A leader gave a prepare 1 s and 250 ns a byte from its first part on, which assumes 4 MB/s. Each attempt was aborted before its last part arrived.
- **Fix.** When a transaction of 128 KiB or more fails after 500 ms or more, its coordinator keeps the round trip that its slowest link has then. Later ones get twice that for each window of four parts, and once more for their lease.
  Each large commit that is faster lowers it. A wait for locks or for the oracle delays no link, so it extends nothing. No message changed, and a leader still allows at most 10 s.
- **The same mistake in the feed.** A fetch was repeated unless some answer had arrived in the last 250 ms, and one value of 400 kB takes longer. So each value crossed the link three times. A fetch now also waits while an envelope of its leader is arriving.
  So does a read, whose reply of 900 kB came three times too.
- **Result,** with three links of 8 Mbit/s each way and real processes: all six mutations of 2 MB in two runs committed within their first call, in 2.3 to 4.6 s. The second fix took the bytes to the server from 6.3 to about 3.3 MB for the second of them.
- **Failed attempt.** Seeking a relay while a large envelope is under way made that mutation commit in 1.4 s, if only one link was slow. But on links of 4 MB/s the change of path aborted large commits that would have succeeded,
  and `TestValueThatTakesItsLinkASecondCausesNoElection` failed. The mesh cannot tell the two apart.
- **Not built.** Each arriving part could extend the leader's timeout. The other participants wait for the same timestamp and see no part, so that needs a new message, and does nothing for a transaction of single parts.
- **Cost.** After such a failure, the death of that server blocks the keys of a large transaction for twice that round trip longer.
- **Tests.** `TestLargeCommitOnSlowLinksSucceedsOnItsRetry`, `TestLargeValuesCrossASlowLinkOnce` and `TestLargeReadReplyCrossesASlowLinkOnce` failed before. `TestLargeCommitGetsNoTimeForItsLinkAfterAWaitForLocks` guards the short timeout.
  The first replaces an expected failure that limited the links by delaying packets. Its recipient could not see an envelope under way, as it does with TCP, so each envelope of 300 ms took the link down.
  The replacement keeps the size and the rate, allows one failed attempt instead of two, and adds two regions.

## Open

A link carries its messages in order, so small mutations wait behind the parts in flight, and behind the values that the feed brings back: 2.1 to 5.4 s in those runs. `TestKnownIssueLargeCommitOnSlowLinksDelaysOthers` shows the first.
A window of bytes instead of parts would leave one row of 2 MiB, and the values. Only a second connection, or messages that overtake the fragments of others, would end it. Neither was attempted.
