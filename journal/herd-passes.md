# Passes over a herd

## Problem

With [one fair queue](fair-queue.md), a herd took every idle processor, also under repeated writes. At ten writes a second under 200,000 different results, bystanders had a p99 of 502, 301
and 58 ms, where the bound is 250. The benchmark did not report the worst of these, since it skipped that bound once a subscription had resumed.

I first suspected the servers' queue. Their metrics cleared it: in a collapsed run, a prompt write waited 1 ms and a mutation 17 ms on average. The servers were pushing every intermediate state, as
fast as the machine allowed, to clients that ran on the same cores. The clients' process fell seconds behind. Its pongs came late, so each server took its link for slow and moved 4,400 sockets,
whose resumes added to the load. A shared link, proxy or CPU quota would be saturated in the same way.

## Options

| Option | Verdict |
|---|---|
| Half of the processors for herds | Three servers would still have 48 busy threads on 32 cores, and one write would be slower. Rejected by argument |
| Resting for as long as a pass took | Servers that share cores rest at different times, and together fill the machine. Rejected by argument |
| A pause after each pass of a class | A herd would wait for the interval of an unrelated herd. Rejected by argument |
| **An interval for each query, by the size of its herd** (chosen) | The first write is not delayed, and neither is any commit outside the herd |

The interval was first 30 µs for each query, the cost of a patch and its push. With 25,000 results on four cores, bystanders then still had 528 to 1,712 ms, and with 100 µs they had 183 to 193.

## Each change by itself

`hot --results personalized --subscription-servers 3 --preload 1 --warmup 2s`, Go, on 32 quiet cores, one run each. Cells are the last delivery and the bystanders' p99, in ms.

| Cumulative | `single` | Its CPU, s | `repeated` | Its CPU, s |
|---|---|---|---|---|
| Before | 815, 241 | 45 | 2,740, **557** | 80 |
| The interval | 540, 65 | 36 | 1,029, 90 | 62 |
| 32 patches in one job | 357, 84 | 29 | 866, 99 | 49 |
| Deltas from the edits of a patch | 340, 106 | 28 | 866, 70 | 50 |

The interval cannot affect `single`, which took 530 ms in three earlier runs; the first row is noise there. Each query used to take the pool's lock twice, with up to 32 workers contending for it. A patch runs no
code of the app and does not block, so a job of patches needs no caller. Runs keep their own jobs, and with them the fairness among callers.

The deltas gain within the noise here, since the old search also skips equal text with vector instructions. In a profile on four cores, that search and the check of the text for control
characters were 8% of a server.

## Two more cases

Three alternating runs against the previous build then showed that I had moved the problem. Its lock had been an accidental limit: without it, one write kept about 100 threads of three servers busy, and
bystanders of `single` had 494, 215 and 226 ms instead of 72, 54 and 61. The last delivery was 656, 360 and 329 ms instead of 527, 541 and 496. A write costs this machine 5.6 s of CPU, clients apart, so
it cannot end in 300 ms and leave idle cores. The patches of a pass therefore start with one job, and add jobs only while they are behind a schedule of 350 ms.

One shared result with 200,000 subscribers collapsed under repeated writes just as different results had: bystanders had 2,753 ms. It is one query, and so no herd of re-runs. A query with very many members now
has an interval too. It starts at 2,048 members, so that the boards of a busy depot never wait.

With both changes, `single` took 811, 374 and 367 ms with bystanders at 291, 96 and 29, and `repeated` had bystanders at 195, 32 and 22. The shared result's bystanders had 59 and 90 ms under repeated writes.
The first run on a fresh machine was the worst in each of three series; this time its cores waited 28 s for the host. The build before all changes met the bound in the three alternating runs above, with 57 to 60 ms
under repeated writes, so its collapse is occasional.

## What did not help

Sorting a pass by caller was to put the pushes of a socket into one write. The benchmark's herd already had 6.8 pushes in a write, since its queries have adjacent ids, and the sort changed nothing.

## Cost

A second write within the interval reaches a large herd up to 600 ms later than it could. The pass for each class and its two buffers are gone, and each pass allocates its list.

## On the fleet

An earlier run on 12 servers of 8 cores had its last delivery after 1.1 s, and I suspected the schedule of 350 ms and the ramp of the writes. **Neither sets that time.** A later run had a median of 139 ms and a last delivery of 704, and its servers' samples show:

- A server's 16,667 patches and their writes take 0.10 to 0.25 s of CPU, so one job ends them ahead of the schedule. Without a collection, a server was done within one or two samples of 250 ms.
- In about 20 of the 60 pairs of a write and a server, a collection ran during the pass. Those took 0.9 to 1.8 s of CPU and two or three samples, and mutations queued for up to 180 ms.
- Bystanders had a p99 of 303 ms, against 159 without the herd. Two servers had lost over 3 cores to their hosts.

Chance explains only half of those collections. The patches copy 75 MB of results, and the process took the last 100 ms for its rate of allocation, so it started a collection up to a third of the headroom early. It now takes the mean of about a second.
In a program with a server's heap, garbage and bursts, three pairs of runs with 70 bursts each, a collection met 21, 24 and 20 bursts before, and 17, 12 and 15 after.

Copying without clearing the memory first looked like half of a patch in one profile. That was the first touch of new pages, and later writes did not have it. A shorter schedule was not tried, since the servers' tunnels are at their packet limit.
What is left is the copy of each whole result, and the collections that a herd meets by chance.
