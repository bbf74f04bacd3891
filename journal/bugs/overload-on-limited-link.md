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

The second cause is the [relay around a slow link](slow-link-gets-no-relay.md). A relay's connection has its own short queue on the same full link, so it answers quickly, and the server changes its path. That repeats all
128 commits in flight. The relay's queue then fills, the server gives it up, and repeats them again.

**Attempts,** with 10 Mbit/s, one server, and 110 mutations of 20 KB a second, of which the link carries 58. One run of 30 s each on a busy machine; the goodput is from the 10th second on.

| Prototype | Goodput a second | Why it is no fix |
|---|---|---|
| None | 2 | |
| No relay around a slow link | 23 | Full goodput for 18 s, until the expiry has lengthened the queue to 5.5 s |
| Permits expire after up to 10 s | 27 | It leaves the second cause |
| That, and the change of a slow path repeats nothing | 8 | Answers were missing all the same; not traced |
| That expiry, and no relay | 50 | One slow link among healthy ones again delays mutations by over 3 s |
| A smallest window of 16 | 48 | See below. The path still changed, and subscriptions were stale twice |
| That window, and no relay | 57 | Both of the above |

So the queue must stay below the 500 ms at which a link is slow, which here is 29 mutations. A smallest window of 16, or permits that weigh their bytes, does that. But the smallest window is also what lets
512 mutations a second wait for a lost region while the others commit, and what a path of 600 ms keeps in progress. Both would fall to an eighth. Admitting nothing while a link has unsent bytes tells a full link from a lost region,
but lets one slow link, or an import, stop the mutations to all other nodes. A fix needs a queue for each link, which a mutation joins after its run and in which it can still be refused. That was not built.

**Test.** `TestKnownIssueOverloadOfALimitedLinkCollapses` runs the model at twice a capacity of 30 a second, and at twice 500 as its control.
