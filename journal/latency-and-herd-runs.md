# Latency and herds after large regions, request homes and patching

## Question

What do [large regions](large-regions.md), [request homes](request-records.md), [patching](patching.md) and the [fair queue](fair-queue.md) gain together, and what do they cost?
`d8c76a2` and `2e2ce55` ran alternately, three times each, on 32 AMD EPYC cores that ran nothing else. Each used its own benchmark and app:
the newer app declares request homes and, in Go, patched fields. These runs do not separate the changes. [performance.md](../docs/performance.md) has the commands. No run had a violation.

## The steady workload on 8 cores

| Build, functions, scale | Claim p50 / p99, ms | Cores, storage + servers | Peak MiB, storage + servers | Re-runs per commit |
|---|---|---|---|---|
| `d8c76a2`, Go, 0.1 | 55.0 / 141 | 2.63 + 4.70 | 4,831 + 5,547 | 4.84 |
| | 41.0 / 120 | 2.72 + 4.48 | 4,363 + 5,403 | 4.85 |
| | 38.4 / 174 | 2.67 + 4.50 | 4,863 + 5,283 | 4.88 |
| `2e2ce55`, Go, 0.1 | 13.6 / 54 | 2.55 + 4.22 | 2,904 + 5,141 | 0.34 |
| | 14.1 / 59 | 2.58 + 4.20 | 2,847 + 5,722 | 0.35 |
| | 13.4 / 51 | 2.58 + 4.18 | 2,891 + 5,755 | 0.35 |
| `2e2ce55`, TypeScript, 0.07 | 10.6 / 27 | 2.64 + 3.60 | 2,937 + 3,814 | 0.35 |
| | 12.1 / 27 | 2.62 + 3.74 | 2,880 + 3,655 | 0.34 |
| | 10.5 / 31 | 2.62 + 3.59 | 2,852 + 3,739 | 0.33 |

Raft groups fell from 807 to 4, and 96% of commits now have one participant. Latency fell to about a third, but busy cores only by 6%, and the servers' memory did not fall.

## 200,000 different results on 32 cores

Each cell lists the three runs in order.

| | `d8c76a2` | `2e2ce55` |
|---|---|---|
| `single`: last delivery, ms | 1,213, 946, 954 | 530, 529, 532 |
| `single`: bystander p99, ms | 102, 55, 46 | 88, 56, 57 |
| `single`: extra CPU for five writes, s | 89, 76, 73 | 36, 35, 37 |
| `repeated`: last delivery, ms | 1,320, 1,094, 972 | 1,602, 748, 568 |
| `repeated`: bystander p99, ms | 100, 77, 89 | **502**, **301**, 58 |
| `repeated`: extra CPU, s | 88, 97, 100 | 73, 75, 76 |
| Time that the virtual CPUs waited for the host, s | 11, 28, 6 | 15, 28, 6 |

**Bystanders of repeated writes regressed.** With the run in [fair-queue.md](fair-queue.md), three of six runs missed the bound. The cause is not established.
Both misses here came while the host withheld more CPU, but the old build met the bound under similar waits.

The run with 502 ms exited with status 0, because `hot` skips the bystanders' bound in any row in which a subscription resumed.
That implies that clients reconnected although no server failed. The resumes were not printed.

## Against the targets

| | Measured | Required | Goal |
|---|---|---|---|
| Last delivery of 200,000 different results, Go | 0.53 s | 0.7 s | 0.3 s: missed |
| Bystander p99 under repeated hot writes | 58 to 502 ms | 250 ms: **missed** | |
| CPU per commit on 8 cores, 85% busy: storage; servers | 510; 840 µs | 220; 500: **missed** | 120; 350 |
| Server memory per subscription, Go | 27 to 30 KB | 18 KB: **missed** | 12 KB |
| Commits with one participant | 96% on 3 storage nodes | 85% on 12: not measured | 96% |

Not measured: capacity, the PostgreSQL service, computed queries, claims on 32 cores, faults, and `d8c76a2` with TypeScript.
