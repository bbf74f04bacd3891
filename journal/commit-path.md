# The commit path, change by change

[intent-feed.md](intent-feed.md) has the protocol, [run-queue.md](run-queue.md) the scheduling, and [measurements.md](measurements.md) the alternating
runs of the whole. Figures here are single runs unless a row says otherwise.

## A claim, hop by hop

Scale 0.02, 3 storage nodes and 3 servers. Means in ms. `a97cea8` has no stage histograms, so its column is the sum of its round trips and of the
waits for its 20 ms clock, by reading its code; only its totals are measured.

| Stage | `a97cea8`, separate machines | Now, separate machines (round trip 2.2) | Now, one machine, scale 0.05 (round trip 0.15) |
|---|---|---|---|
| Queue and run, of all mutations; a claim adds one read | Up to 4 round trips | 0.3 | 0.2 |
| To the leaders, and locks | Half a round trip, and a batch | 1.2 | 0.1 |
| Timestamp | 2 round trips, and a batch | 2.6 | 0.5 |
| Replication with its sync | 1 round trip | 3.3 | 0.9 |
| To the coordinator and back | 1 round trip, and a batch | 4.3 | 0.7 |
| Until a server may run a query | Up to 4 round trips, and a batch | 1.2 | 0.1 |
| Re-run and write, of all queries | A round of the gateway | 0.6 | 0.6 |
| Checkpoint's answer, p50 | 40 to 41 | 10.6 to 12.8 | 4.1 |
| Claim to board, p50 | 59 to 62 | 22 to 24 | 9 |

The rest of a claim is the client's round trip, its read of the truck's bookings, the wait for the losers' locks, the board's read of its new last load, and the
fan-out to some hundred sockets.

## Each change

The feed, the actors, the write-ahead log and the groups could not run without each other, and arrived in one commit (`d058d8e`). Their separate gains were
not measured, except where a benchmark isolates one.

| Change | Measure | Before | After |
|---|---|---|---|
| `d058d8e` and its fixes | Claim p50 at scale 0.1, three alternating runs | 41 to 45 ms | 9.4 to 10.8 ms |
| Its groups of mutations | Commits/s on one row; p99 of 20 races a second | About 20 at a p99 of 251 ms; 569 ms | 10,500 at 15 ms; 12 ms |
| Its actors and parts | Worst bystander beside 100,000 rows | 3,300 ms | 652 ms |
| Large commits reach the cache in parts (`b827dc1`) | The same | 652 ms | 79 ms |
| One run queue (`d11860f`) | Claim p99 at scale 0.1, three alternating runs | 35, 44, 75 ms | 21, 28, 40 ms |
| Confirm a leader after the lock (`1302834`) | ReadIndex rounds in 10 s | 26,600 | 5,400 |
| Timer slack of 5 µs | Claim p50 at scale 0.06, two runs | 9.9, 8.1 ms | 7.0, 6.2 ms |
| Pacing by queueing delay (`38e045a`) | Scale 0.33 on 32 machines: a server's mean round trip; claim p50 / p99 | 6.8 ms; 75 / 220 ms | 4.6 ms; 77 / 201 ms |
| Records split by their rate (`355b545`) | Answer p99 after a step to 26,000 commits/s | No bound, and 195 ms | 81, 565, 200 ms |
| Frames of 1 MiB, and inserts that do not wait for the feed | Scale 1 on 12 servers: claim p50, refusals | 169 ms, 300,000 | 130 ms, 54,000 |

Not measured by themselves: TLS writes without a goroutine, deferred resolves of request records, snapshots at the feed's position, a store that leads only
the oracle, and `GOGC=200` on storage nodes. The pacer's gain is within the spread of those machines. It stays because it acts only while a link queues.

## Distance to the roofline

| | Roofline | Measured | Ratio |
|---|---|---|---|
| Claim on separate machines | 8 round trips of 2.2 ms and a sync of 0.7: 18.3 ms | 22 to 24 ms | 1.3 |
| Claim on one machine | 8 round trips of 0.13 ms, a sync of 0.25, and 280 pushes of 11 µs per server on one core: 4.4 ms | 9.4 ms | 2.1 |
| CPU per commit with its pushes, on 8 saturated cores | 0.74 ms | 1.07 ms | 1.4 |
| The same with idle cores | | 3.3 ms | 4.5 |

On saturated cores the profiles are flat. Of a server's time 30% is writes to sockets, a quarter of them heartbeats, and 27% the queries. Of a storage node's,
20% is Raft and applying entries, 15% allocation, and 8% each Pebble's memory table and system calls. With idle cores nothing is batched, and each hop costs a
system call and the wake-up of a thread.

Capacity ends before the cores do. Six processes share them, and each takes all for a collection or for the hub's fan-out, during which every hop of a commit waits
in the kernel's run queue.

## Designs that lost

| Design | Commit | Why |
|---|---|---|
| A cluster-wide clock of 20 ms, with frontiers per node | `a97cea8` | A third of the CPU with idle cores, and four times the latency |
| The client names the region of its request record | `a97cea8` | One id with three homes committed three times ([request-records.md](request-records.md)) |
| The new commit path with three pools and the gateway's rounds | `8f28b76` | The row above |
| A mutation's snapshot at or above the server's last commit | `ff123f7` | Some commit is nearly always ahead of the feed: the median run still waited 4 ms |
| A request record that takes no timestamp | Not built | It would halve the oracle's messages. But during the 400 ms in which a record region's failure is unknown, every other participant would prepare, and keep its locks until that region is back |
| One processor for a burst, and another each 50 ms | Not kept | On 6 shared cores, one run each: claim p99 338 and 261 ms with it, and 91 ms with `GOMAXPROCS=3` instead. The run without either failed, and on five other machines the four runs did not end within 240 s, for a cause that I did not find. So this decides nothing |
| `GOMAXPROCS=3`, `GOGC=800`, servers at `nice 8` | Settings | At scales 0.12 and 0.14 on 8 cores of a busy machine, all within the spread of 82 to 190 ms |
