# How many timestamp requests a store has in flight

## Problem

The stores shared 60 requests in flight, so each of the fleet's 60 had one. With round trips to the oracle of about 10 ms, a store sent 90 requests a second. A commit first waited for the rest of the previous request, which is most likely to be a slow request, and a
claim waited for the slowest of its participants. The timestamp was the longest step of a commit: a p50 of 13 to 25 ms, against 6 for replication.

## Options

One run of the whole fleet each, on different machines. The stages are histogram buckets.

| Option | Timestamp stage p50, p90 | Timestamp frames a commit | Claim p50 |
|---|---|---|---|
| One request in flight | Up to 26 ms, 51 | About 0.5 | 80 ms |
| **A further request once the last is 5 ms old, up to four** (chosen) | Up to 13, 26 | 1.1 | 73 ms |
| The same through 8 relays | Up to 26, 51 | 0.7 | 89 ms |

The second and third rows have other changes too, and share their machines. The delay is 80 µs for each store and at least 4 ms, so the oracle gets at most 12,500 further requests a second whatever the size of the cluster. It needs no timer, since a busy store flushes at each event.
The shared window fell from 60 to 24, so that a third of the fleet pays for its overlap with fewer requests in a short round trip.

Rejected by argument:

- Four requests in flight without a delay. On a fast network that is a request for nearly every commit.
- Sending each request through a witness, which adds its term. It halves the frames, for half a round trip more.

I had expected relays to pay at 60 stores, because the oracle's machine had the most packets. They cost a round trip, and the oracle's were no longer than the others'. Their threshold stays at 100.

The second row has 6.9 frames between nodes for each commit: 1.9 for prepares and their answers, 1.6 for values, 1.5 for Raft, 1.1 for timestamps, 0.3 for reads and 0.5 for the rest.

## With relays

`readset-bench oracle` has not been repeated on an idle machine since. On four cores, with 200 stores and 6 relays, it carried 413,000 and 308,000 commits a second, against 270,000 and 245,000 at 736d1cde. With 600 stores on eight cores of a
machine with a load average above 100, it carried 5,000 to 47,000, against 34,000 to 131,000, and was lower in all six pairs. A build without the overlap was lower in all its three pairs too, so I have not found the cause.
