# Huge pages for the heap

## Problem

The profiles of both tiers were flat, and everything cost 3 to 5 times what it does in a loop. One insert into Pebble's memtable
took 10 µs. A pointer chase on the development machine, a virtual machine that was busy with other work, showed why:

| Working set | Small pages, ns per load | `MADV_HUGEPAGE` |
|---|---|---|
| 32 MiB | 343, 293 | 206, 207 |
| 1 GiB | 513, 605 | 342, 263 |

The kernel's setting was `madvise`, under which the Go heap gets no huge pages. Without cgo, Pebble's memtables and block cache are
in that heap too.

## Options

| Option | Result |
|---|---|
| Tell operators to set `always` | Works, but is not a default |
| At start, allocate a block of many GiB, advise it and free it | Not built: it is fatal under strict overcommit |
| Advise the heap's mapping once a second as it grows, and collapse the pages already in use | Chosen |

`dispatch --scale 0.02` on 7 cores of a busy machine, alternating:

| | Storage cores | Server cores | Claim to board p99, ms |
|---|---|---|---|
| Without | 1.92, 1.97 | 1.69, 1.70 | 58, 63 |
| With | 1.70, 1.80 | 1.53, 1.67 | 47, 40 |

That is 9% more load per core, with the same peak memory. An earlier trial on storage nodes alone, on other machines, had shown no
gain ([batching.md](batching.md)); I do not know why it differed.
