# Settings of a node's process

## Huge pages

The profiles of both tiers were flat, and everything cost 3 to 5 times what it does in a loop. One insert into Pebble's memtable
took 10 µs. A pointer chase on the development machine, a virtual machine that was busy with other work, showed why:

| Working set | Small pages, ns per load | `MADV_HUGEPAGE` |
|---|---|---|
| 32 MiB | 343, 293 | 206, 207 |
| 1 GiB | 513, 605 | 342, 263 |

The kernel's setting was `madvise`, under which the Go heap gets no huge pages. Without cgo, Pebble's memtables and block cache are
in that heap too.

| Option | Result |
|---|---|
| Tell operators to set `always` | Works, but is not a default |
| Advise the heap's mapping once a second as it grows, and collapse the pages already in use | Built first (`596d041`), and measured below. Collapsing took 25 to 30 µs per commit in a server, and a fifth of its CPU while a herd grew its heap |
| At start, allocate one block of 16 GiB, advise it and free it | The runtime clears a block that begins in used pages, so a node sometimes touched all of it. 15 nodes took over 30 s to start |
| The same in blocks of 32 MiB, unless overcommit is strict | Chosen. A node starts with 48 MiB resident |

The first version, with `dispatch --scale 0.02` on 7 cores of a busy machine, alternating:

| | Storage cores | Server cores | Claim to board p99, ms |
|---|---|---|---|
| Without | 1.92, 1.97 | 1.69, 1.70 | 58, 63 |
| With | 1.70, 1.80 | 1.53, 1.67 | 47, 40 |

That is 9% more load per core, with the same peak memory. An earlier trial on storage nodes alone, on other machines, had shown no
gain ([batching.md](batching.md)); I do not know why it differed.

## Timer slack

A busy storage node made 6,700 context switches a second, and a third of them were the runtime's monitor thread. It sleeps for
20 µs at a time, plus the kernel's slack of 50 µs, as long as any goroutine runs or is in a system call, which includes every
`fdatasync`. Six nodes under 5,000 commits a second, on 7 cores of a busy machine, alternating:

| Slack | 50 µs | 300 µs | 1 ms |
|---|---|---|---|
| Storage CPU per commit, µs | 663, 711 | 548, 620 | 516, 606 |

The slack was 500 µs while commits waited for batches anyway. Without them it showed: the runtime sleeps for 3 µs before it steals a goroutine,
and wakes no other thread meanwhile. `dispatch --scale 0.06` on 18 cores of a busy machine, alternating:

| Slack | 500 µs | 50 µs | 5 µs (chosen) |
|---|---|---|---|
| Checkpoint answer p50, ms | 3.7, 2.6 | 2.8, 1.9 | 2.1, 2.0 |
| Claim p50, ms | 9.9, 8.1 | 7.9, 6.7 | 7.0, 6.2 |
| Storage and server cores | 7.2, 7.2 | 7.8, 7.7 | 7.9, 7.9 |

Socket reads and writes bypass the runtime's system call hooks, which would wake the monitor thread ([idle-cost.md](idle-cost.md)).

## Not adopted

`dispatch --scale 0.1` at `4387d62`, in subscriptions per core and claim-to-board p99. One run that the host disturbed is left out.

| | Default `GOMAXPROCS` (32) | 4 |
|---|---|---|
| Plain build | 37,900 (72 ms) | 41,400 (81 ms); 38,200 (92 ms) |
| Profile-guided build | 37,200 (81 ms); 39,800 (74 ms) | 43,600 (95 ms); 41,900 (86 ms) |

Fewer processors save about 5% and cost 10 to 20 ms of p99. Profile-guided optimization gains 0 to 7%, but Go functions are compiled
into the user's own binary, which would not have the profile.
