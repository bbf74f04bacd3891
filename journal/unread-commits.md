# What a server pays for the commits that it does not read

## Problem

The keys of every commit reach every server ([intent-feed.md](intent-feed.md)). The whole fleet collapsed three times where a third of it held, and the commit rate was what differed
for one server. I took the feed for the cause. **That was wrong:** with moves of clients turned off, the same build held ([fleet.md](fleet.md)). The feed was 11% of a server there. But its cost was
serial, was paid under three mutexes, and grew with the cluster, so it still ended the design at about three times the fleet.

**What a server reads.** Clients connect to random servers, and a truck has two readers. So each of 12 servers needed the values of 10,900 keys a second, among those of 50,000 commits. Every server reads
every region and every index, and its keys are scattered among the others. No filter by region, bucket or range helps.

## Options

| Option | Verdict |
|---|---|
| Leaders keep each server's spans, and the oracle addresses each intent | Not built. A first run needs the intents from its snapshot on, which precede its registration, so leaders would answer for those too. Each failover of a leader names every server until all have registered again |
| Servers upload a Bloom filter to the oracle, and get only hashes of the other keys | Not built. About a third of the bytes, by arithmetic. But it moves 20 million distinct intervals and their churn to the one process that everybody needs |
| Look the keys up on several goroutines | Not built. The same CPU, and a handover for each frame |
| **Make an unread key cheap, and send nothing where a coarse summary suffices** (chosen) | No state outside the server, and no round trip for a first run |

## Changes

**A filter of prefixes.** Most of the cost was cache misses in two trees of ranges, the cache's and the interval index's. Nearly every range lies within one value of its index's first column. So each tree
counts its ranges by the hash of that prefix, and a key whose prefix has none enters no tree. An index with a wider range pays as before.

**Chains in the log.** A first run checks each range against the writes since its snapshot. Each write now links to the previous write with its prefix, and a search takes no lock. A chain that is longer
than the binary searches would be falls back to those, so a busy index with wide ranges is no worse than before.

Three alternating runs on a very busy machine, in µs:

| | Before | After |
|---|---|---|
| `BenchmarkUnreadIntent`: cache and scheduler, 150,000 queries | 4.5, 4.5, 4.9 | 0.78, 0.75, 0.58 |
| `BenchmarkFindChange`: ten writes and the check of one range, 5 ms after its snapshot | 21, 26, 23 | 16, 14, 14 |
| The same after 500 ms | 193, 118, 98 | 16, 14, 12 |

My first filter was a counting Bloom filter of 1 MiB. With 300,000 prefixes a quarter of the keys passed it, and a key cost 0.94 µs. An exact table of 32-bit hashes took that to 0.50 (one run each), and has no saturating counters.

`unread --emulated --scale 0.04 --rate 15000` on six cores of a machine whose other cores ran `commits`, with both changes and those below. The unread commits grow from 15,000 to 150,000 a second:

| | Before | After |
|---|---|---|
| Ratio of the server's CPU | 1.17, 1.32, 1.00 | 1.04, 0.94, 0.96 |
| Delivery p99 at 150,000, ms | 122, 153, 118 | 110, 41, 30 |

The host took most CPU from the runs with 1.32 and 110. On the fleet, `applyWrites` fell from 6.1% of a server to 3.7%, of which 1.6% is for intents.

**Own values.** A driver writes a checkpoint and subscribes to it, so 37% of the values that the fleet's servers asked for were those of their own commits. A fetch now waits up to 100 ms for an own commit of its key, and takes the
value if that commits at the intent's timestamp. Intents name no transaction, so under contention a fetch may wait for the wrong commit; that is why only commits with one participant count, and claims do not.
Frames that begin with a request for values fell from 4,200 to 3,400 a second and server. I had expected twice that gain, but many of those requests had shared a frame.

**Unread indexes and spans.** A large transaction names spans, and every server fetched all its rows. A backfill in small batches sent every key. A server now keeps, for each index, the bounds of all that it has searched in its log, which
precedes every fill and registration. It skips a span outside those bounds, and tells the oracle which indexes have none. When the bounds grow, the newest skipped timestamp of that index becomes their floor, and a read from below it is repeated.

| Considered | Why not |
|---|---|
| A list of skipped spans in the log | Each search would walk it, and the decision to skip races with a fill, so it needs a second check and a reset |
| A reset for each skipped span | It raises the floor of the whole log, so nothing would be cached during an import |
| Bounds that shrink | Removing a point would need an ordered index of points |

The first run on a large cluster showed two faults of the omission, which [commit-rate.md](commit-rate.md) describes. An import with random keys into a table that a server reads still reaches that server whole.

**Lease renewals.** A renewal visited every subscription of its connection if any had work in progress, which with 1,700 on a socket is always: 4.5% of a server. The connection now knows its earliest hold, and
uses that while it is less than 500 ms old. Renewals were 0.15% in the next run of the fleet.

## Checks

The cache model skips spans, and its three new variants each break a property. The simulation catches five new breakages: `filter-drops-shared-group`, `log-search-stops-early`, `own-value-at-any-timestamp`,
`followed-bounds-never-grow` and `omitted-index-not-checked`. It did not catch `skipped-span-forgotten` in 300 seeds, since its servers soon read every key; a test of the cache does.

## What is left

The oracle still sends about 50 bytes for each commit to each server: 30 MB/s at the fleet's size, and about half of its machine's packets. Relays divide that. Timestamps as differences and shared key prefixes would save about 40%, by arithmetic,
but a frame could no longer be a slice of the log.
