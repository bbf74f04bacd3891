# An election waited for its backoff after lost votes

**Found by** a review of the backoff in [elections.md](../elections.md). After several lost votes in a row, a region had no leader for 2.35 s although the network had recovered.

**Cause.** A candidate cannot tell a lost message from a slow disk, and sent its requests once for each campaign.

**Fix.** It repeats them every 500 ms, in the same term, to the live voters that have not refused. Raft answers a repeated request as it did the first, so a vote that waits for a
slow disk is not disturbed, as it would be by a lower cap of the backoff. A repeated request does not postpone the voter's own campaign.

**Cost.** Up to four more requests to each voter in a campaign with the longest backoff, and none in one that ends within 500 ms.

**Test.** `TestLostVotesAreRequestedAgainDuringTheBackoff`.
