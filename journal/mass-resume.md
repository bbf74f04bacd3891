# A server that takes over another's clients

## Problem

At a third of the fleet, killing one of four servers delayed the other three for 17 s in one run and over 27 s in another, while they used half of their cores ([fleet.md](fleet.md)).
One machine had not shown it, since one of the causes grows with the commit rate of the whole cluster.

1. Mutations and first runs shared one admission window, whose size is the work that ended in the last 100 ms. Cheap mutations made it large. A first run is cheap to start and costly to
   finish, so resumes took the whole window at once, and then waited for processors. Their permits expired, as if a region were down, which admitted more. Mutations waited for the same permits.
2. A run checks each span that it read against the commits since its timestamp, once to cache it and once to register it. That search held the cache's mutex, and costs in proportion to the age
   of the run times the commit rate: 3.7 of 8 s on one server. The feed and every cache miss wait for that mutex, so late runs made all runs later. After 3 s the log is gone, and nothing is cached.

## The window

8,000 resumes of three reads and 3 ms each, beside 5,000 mutations a second, on four processors and a virtual clock:

| Option | Longest resume, once started | Longest wait of a mutation |
|---|---|---|
| One window | 3.5 s | 2.0 s |
| No new run of a function starts while its started runs wait | 1.6 to 2.6 s | 1.5 to 2.0 s |
| **A window for each class** (chosen) | 0.28 s | 2 ms |

I expected the second option to work. But a burst starts before the first of its reads returns, so nothing waits yet. The third also deletes the common parent of the classes of new work, and the
charge that kept their order. Its cost: with slow storage a server has up to 384 requests in progress instead of 128.

## The search

| Option | Verdict |
|---|---|
| A filter by key prefix | An update for each prefix length of every intent, on the feed's one task |
| Merging sorted chunks | Fewer searches, but a large merge stalls the feed |
| **Search an immutable view without the mutex** (chosen) | The same work, in parallel, and charged to the run's class. A fill then checks only the writes that arrived meanwhile under the mutex |

The first two were rejected by argument.

## Result

The same fault at a third of the fleet, one run each, on machines of differing speed. The two changes were not run apart there.

| | Slowest answer | Worst push |
|---|---|---|
| Before | 52 s; 21 s | 18.7 s; 15.9 s |
| After | 0.8 s | 10.1 s |

The late pushes are now those of the moved subscriptions, which each server resumes at 4,000 a second.

## Single keys

At the whole fleet's 100,000 writes a second, the search was still 18% of a late server's CPU. The filter that excused a key from it had 65,536 slots, so after a second it excused almost none, and each of a run's 50 keys was
searched in 200 chunks. Each slot now starts a chain of its writes. `BenchmarkFindChangeOfPoints`, three runs each: 2.3 to 2.7 ms before, 44 to 49 µs after. Ranges are still searched chunk by chunk.
