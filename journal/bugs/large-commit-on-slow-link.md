# A large mutation on a slow link never committed

- **Found by** an independent test of the [relay around a slow link](slow-link-gets-no-relay.md). 7038974d has it too.
- **Symptom.** At 8 Mbit/s from a server to a leader, a mutation of 2 MB got `outcome_unknown` for as long as it was retried. The server's small mutations took 4 s meanwhile.
- **Cause.** A leader gave a prepare 1 s and 250 ns a byte from its first part on, which assumes 4 MB/s. Each attempt was aborted before its last part arrived.
- **Fix.** When a transaction of 128 KiB or more fails after 500 ms or more, its coordinator keeps the round trip that its slowest link has then. Later ones get twice that for each window of four parts, as a grace period.
  Each large commit that is faster lowers it. A wait for locks or for the oracle delays no link, so it extends nothing. A leader still allows at most 10 s.
- **The same mistake in the feed.** A fetch was repeated unless some answer had arrived in the last 250 ms, and one value of 400 kB takes longer. So each value crossed the link three times. A fetch now also waits while an envelope of its leader is arriving.
  So does a read of the storage client, whose reply of 900 kB came three times too.
- **Result,** with three links of 8 Mbit/s each way and real processes: all six mutations of 2 MB in two runs committed within their first call, in 2.3 to 4.6 s. The second fix took the bytes to the server from 6.3 to about 3.3 MB for the second of them.
- **Failed attempt.** Seeking a relay while a large envelope is under way made that mutation commit in 1.4 s, if only one link was slow. But on links of 4 MB/s the change of path aborted large commits that would have succeeded,
  and `TestValueThatTakesItsLinkASecondCausesNoElection` failed. The mesh cannot tell the two apart.
- **Not built.** Each arriving part could extend the leader's timeout. The other participants wait for the same timestamp and see no part, so that needs a new message, and does nothing for a transaction of single parts.
- **Tests.** `TestLargeCommitOnSlowLinksSucceedsOnItsRetry`, `TestLargeValuesCrossASlowLinkOnce` and `TestLargeReadReplyCrossesASlowLinkOnce` failed before. `TestLargeCommitGetsNoTimeForItsLinkAfterAWaitForLocks` guards the short timeout.
  The first replaces an expected failure that limited the links by delaying packets. Its recipient could not see an envelope under way, as it does with TCP, so each envelope of 300 ms took the link down.
  The replacement keeps the size and the rate, allows one failed attempt instead of two, and adds two regions.

## The longer timeout blocked other servers

- **Found by** an independent test of that fix, which had added the time to the timeout and the lease themselves.
- **Symptom.** At 4 Mbit/s, the retries of a mutation of 3 or 6 MB held a row for 9 to 10 s each, against a healthy server. Long after the link had recovered, a kill during a large mutation blocked the row for up to 7.7 s.
- **Fix.** The time is a field of its own, `grace_millis`. A leader cancels it as soon as a lock of the transaction delays or refuses another transaction, reservation or read, so others wait no longer than under 7038974d. A leader of that release ignores the field.
- **Result,** on real processes: at most 1.8 and 2.5 s beside those mutations, and 1.2 s after the kill. Without contention, 14 MB still commit in 7.8 s at 16 Mbit/s.
- **Rejected.** An expiry of the measured round trip, and no extension for a transaction that cannot finish in 10 s. Both are estimates, and a commit that succeeds in 8 s would still block its rows for that long.
- **Cost.** A large mutation whose rows others keep using still does not commit on such a link.
- **Tests.** `TestRetriesOfALargeCommitOnSlowLinksBlockNoOtherClientForLong` took 5.3 s before. `TestGracePeriodLastsOnlyWhileItsLocksHinderNoRequest` has each kind of request.

## Open

A link carries its messages in order, so small mutations wait behind the parts in flight, and behind the values that the feed brings back: 2.1 to 5.4 s in those runs. `TestKnownIssueLargeCommitOnSlowLinksDelaysOthers` shows the first.
A window of bytes instead of parts would leave one row of 2 MiB, and the values. Only a second connection, or messages that overtake the fragments of others, would end it. Neither was attempted.

A run also abandons a read after 400 ms and sends it again, so that it can [leave a lost region](../lost-regions.md). The first reply still crosses the link and delays the feed, which can end the run too.
Back-to-back queries of rows of 900 kB took 3.8 to 7.6 s each at 8 Mbit/s, instead of 0.95 s. `TestKnownIssueRunRepeatsALargeReadOnASlowLink` shows the second copy. No fix was tried: it needs a read that another task can continue, which `kv.Store` lacks.

An independent test also found that the reads of a change stream or continuous backup end the grace period of a small participant, so a mutation of 3 MB in two regions does not commit at 8 Mbit/s beside either.
Keeping the period would delay that stream by up to 10 s. At 2 Mbit/s, mutations of 500 kB sometimes failed for 30 s when the shaper passed bursts of 64 KB; the cause is unknown. Neither case has a test of its own.
