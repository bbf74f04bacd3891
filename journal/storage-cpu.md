# What a commit costs a storage node

The target is 220 µs of storage CPU for a commit of `dispatch` on saturated cores, summed over all nodes. None of the options below shipped.

## Where the time goes

Three storage nodes, the servers and the generator shared four cores. The nodes used four Raft groups, and 96% of the commits had one participant.

| Workload | Commits a second | Storage CPU a commit | Frames a commit |
|---|---|---|---|
| `dispatch --scale 0.01 --rate-factor 8` | 4,000 | 235 to 269 µs | 3.3 to 4.7 |
| `commits`, without subscriptions | 15,000 | 122 µs | 1.07 |

The second row approximates the roofline of the present data path, since a frame is shared by several commits there. Its profile has 17% inserts into Pebble's memory table,
14% lookups of absent keys and request records, 10% allocation, 10% Raft and applying, 6% flushes, and 5% each the log and socket writes.
In the first row system calls take 25%, the log 11% and Go's scheduler 10%. So most of the difference is paid for each frame and message, and falls as the rate of a region rises.

## Options

These are one or two runs each of the first row, whose own spread is about 30 µs.

| Option | CPU, µs | Frames | Claim p50, ms | Why not |
|---|---|---|---|---|
| Unchanged | 269 | 4.7 | 23 | |
| A leader asks the oracle in waves of 3 ms | 255 | 4.2 | 21 | Within the spread. Busy cores already form such batches |
| A server sends prepares in waves of 3 ms | 269 | 4.3 | 27 | The same |
| Both | 249 | 3.0 | 36 | A third fewer frames save only 7% |
| All data in one region | 194 | 2.3 | | One leader bounds the cluster |
| All leaders on the oracle's node | 211 and 238, against 261 and 266 | | 16% less | That node needs 30% more CPU, and all reads share one block cache |

A log written with `O_DIRECT` and `O_DSYNC` took 90 to 103 µs for an append, against 96 to 112, and saved 7 µs of CPU. That did not justify a second write path.
[One sync instead of two](one-sync.md) shortened commits, and saved no CPU on idle cores.

On a server, waits for the storage client's mutex were 1.7% of the profile, so it remains one mutex.

## Request homes by themselves

Three alternating runs at `--rate-factor 6` on a busy machine, with and without the app's `RequestHome` options. With three nodes the gain in CPU is within the spread.

| | Storage CPU a commit, µs | Storage allocations a commit | Frames with a resolve, a commit |
|---|---|---|---|
| Without | 269, 331, 300 | 286 to 326 | 0.17 to 0.25 |
| With | 290, 290, 279 | 226 to 232 | 0.05 |

## Not tried

- One iterator for all lookups of a batch of prepares.
- Followers that apply entries only when they next append one, which saves a wake-up.
