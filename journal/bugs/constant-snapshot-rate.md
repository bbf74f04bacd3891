# The adaptive snapshot rate was removed without a replacement

**Found by.** An audit of removed tests ([replaced-tests.md](../replaced-tests.md)). Without that rate, a rebuild on 4 saturated cores had once stopped mutations for 4.1 s.

**Measured.** `readset-bench chaos --scale 0.02 --faults empty-disk --duration 60s` on 4 cores of a busy machine, with the seeds 1504255356401964 and 2909013744086945:

| Rate | Faults | Mutation outage | Worst push delay | Faults after which clients reconnected |
|---|---|---|---|---|
| Constant | 14 | 0.5 to 2.0 s | 1.3 s | 2 |
| Adaptive, as in a97cea8, by the latency of log entries | 12 | 0.6 to 2.8 s | 1.0 s | 0 |

No run had a wrong result, or missed the bounds of mutations or pushes. The first with the constant rate failed all the same: after one fault 2,280 clients reconnected,
and their p99 to resume was 9.5 s against a bound of 5 s, with a generator that lagged by 0.6 s.

**Repeated** with both seeds and a third. Of 20 faults, 19 had an outage of 0.7 to 1.7 s and no reconnect. One, with the second seed, had an outage of 5.5 s, 274 late updates, and a p99 to resume of 8.5 s.
Snapshots were not the cause: the new store joined only 2.5 s after the kill. Already 0.5 s after it, two of the three servers were 1.1 s behind, and began to move their clients.
Then 3,691 of 6,800 reconnected, on cores that were saturated already, and the generator lagged by 2.7 s. A delay that an outage of storage adds to every server counts fully toward
the share of clients that one moves, as in [storage-outage-sheds-clients.md](storage-outage-sheds-clients.md).

**Decision.** The rate stays constant. The adaptive one shortened no outage, and with it a repair under inserts of 20 MiB/s had not ended after 105 s in one of two runs.
Its unit test therefore has no subject, and stays removed. `TestTransfersShareTheRateAndOutlastNoTimeout` and `TestReplacedDiskIsFilledAtTheSnapshotRate` test the constant rate.
