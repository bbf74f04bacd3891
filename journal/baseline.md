# Baseline

The first commit on which the dispatch workload ran end to end with no violation, in both languages, is `b2b05ff`, tagged
`baseline`. Later speed is measured against it.

```sh
readset-bench dispatch --scale 0.01 --duration 20s --functions go|typescript --json
```

3 storage processes, 2 subscription servers and 1 generator process on one 32-core AMD EPYC VM with 125 GiB. Builds and
tests ran beside it (load average 14 to 26), so the tails are noisy. One run each:

| | Go | TypeScript |
|---|---|---|
| Violations | 0 | 0 |
| Results and replies checked | 53,475 and 15,194 | 54,435 and 15,059 |
| Claim to board, p50 / p99 / max | 13.5 / 40.2 / 41.7 ms | 15.2 / 41.7 / 48.6 ms |
| Any mutation to delivery, p50 / p99 | 11.8 / 75.8 ms | 13.9 / 55.8 ms |
| Generator lag, p99 | 4.5 ms | 5.1 ms |
| Commits/s | 503 | 496 |
| Pushes/s, bytes per push | 5,103, 215 | 5,745, 220 |
| Changed results and re-runs per commit | 10.1 and 4.7 | 11.6 and 4.6 |
| Storage reads/s | 91 | 81 |
| Intervals, before sharing and distinct | 1,004,991 and 128,836 | 1,008,026 and 128,499 |
| Cores: storage + subscription servers | 2.56 + 1.42 | 2.64 + 1.96 |
| Subscriptions per busy core | 5,022 | 4,341 |
| Peak memory: storage, subscription servers | 927 MiB, 695 MiB | 922 MiB, 1,041 MiB |

Two runs a few minutes earlier, on a quieter machine, gave a claim-to-board p99 of 16.6 ms (Go, 10 s) and 27.8 ms
(TypeScript, 20 s), at 4.8 and 5.9 cores.

- The workload has the intended ratios: about 10 changed results and 5 re-runs per commit, and 50 intervals per subscription.
- CPU is the gap: 4 cores for one district, where the roofline estimate is 0.4. Nearly two thirds of it is in the storage tier.
- Each node's table files were 0.13 of its block cache, so storage reads never reached the disk.
- A 20 s run has only about 40 contests, so its claim-to-board p99 is in effect the slowest claim on a busy board.
