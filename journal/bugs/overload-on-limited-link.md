# Goodput collapses when a limited link to storage is overloaded

**Open. Found by** an independent test of overload, which limited with `tc` what the servers send to three storage nodes, and offered HTTP mutations of distinct rows without retries.

**How it shows.** Calls end with `outcome_unknown` or `unavailable` after 10 s, and subscriptions become stale. Nothing is lost or repeated, and the cluster recovers 3 to 6 s after the limit ends.
Unlike in [a large commit on a slow link](large-commit-on-slow-link.md), each mutation needs at most 16 ms of the link.

| Link, servers, mutation | Commits a second without a backlog | At about twice that, from the 10th second on |
|---|---|---|
| 50 Mbit/s, 1, 50 KB | 105 | 18 of 230 |
| 10 Mbit/s, 1, 20 KB | 53 | 1 to 20 of 110 in four runs; 9 to 51 with 7038974d |
| 2 Mbit/s, 4, 200 B | about 350, in the first second | 0 of 600 |

**Cause**, from the code and the window's model. The admission window counts mutations, not bytes, and never falls below 128, which is 1 to 2 s of such a link. A permit expires after at most 2 s and then counts
as ended, so a server admits at least 64 a second whatever commits. The queue grows to the timeout of 10 s, and the link then carries only expired work.

The model collapses only below about 55 commits a second, so it does not explain all of the table. It has no repeated messages. The real servers logged `link is slow` and `link is down`,
and each change of the path repeats what is in flight over the same link. That is the suspected rest.

**Attempts.** None yet. A fix must keep the purpose of the expiry: work that waits for a lost region must not keep out the rest.

**Test.** `TestKnownIssueOverloadOfALimitedLinkCollapses` runs the model at twice a capacity of 30 a second, and at twice 500 as its control.
