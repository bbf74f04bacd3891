# Scheduling re-runs

Times are from a shared, busy 32-core VM. Where several values are given, the versions were run alternately.

## Waiting for frontiers

A query may run only once the frontiers of what it reads have reached its label.

| Option | Verdict |
|---|---|
| Wait for the global minimum | One stalled region stops everything |
| Block inside the run | A stall holds a goroutine, and a JavaScript VM, for each waiting query |
| Park on the previous read set; abort a run that reads a new, unresolved span | Chosen. Waiting costs a list entry |

The label that a parked query waits for is pinned. If it followed the newest commit, constant writes would keep it ahead of the
frontier forever. This was got wrong twice:

1. A run could choose a newer stamp than the pinned one, abort, and then wait for the pinned one, which had already arrived. It
   spun. The simulation found it, and it matches the profile of a collapsed run at scale 0.1.
2. Pinning the chosen stamp fixed that, but after each wait the run chose a still newer stamp, which its old spans had reached
   and its new span had not. A test with one slow span and constant writes never got a result. After an abort, the stamp now
   stays unless every frontier has passed the newer one.

## A herd did not scale

`BenchmarkHerd` re-runs 50,000 distinct queries of 52 reads, with no sockets. In us of elapsed time per re-run, on 8 cores:

| Version | Read set unchanged | Read set moves by one row |
|---|---|---|
| One mutex for the scheduler | 4.4, 3.9, 4.3 | 20.9, 23.5, 21.4 |
| A mutex per query; check only added spans; mark a herd in a dense array | 2.4, 2.7, 2.7 | 18.9, 18.8, 19.2 |
| Also combine registrations | 2.4, 2.5, 3.2 | 5.9, 5.5 (the third run hit a bug of the benchmark) |

On one core all three took 8-21 us unchanged and 15-30 us moving, with no difference above the noise. So with moving read sets,
eight cores had been no faster than one. The index update is about 3.5 us, but under contention Go hands a mutex to a sleeping
goroutine, and the index's cache lines follow it. Shortening the other critical sections, the second row, hardly helped. In the
third, a worker that finds another one updating the index leaves its read set in a queue and goes on. Results are also delivered
before registration, which is safe because the query counts as running until its log check is done.

Sharding the index by query was rejected: every write would be looked up once per shard, and intervals would be shared less.

## Fairness

Each cause has a queue, and workers take one job from each in turn. With a cause per commit, ten hot writes a second starved the
first write's queue: queries that had run were queued again under newer causes, which had equal turns. In virtual time, with a
herd that takes 1 s:

| Queues | Worst delay in 4 s of writes |
|---|---|
| One per commit | 4 s: the last queries never ran |
| Writes that hit the same herd share one | 1 s |

A run that blocks, or exceeds 10 ms, gives its slot to another worker, and slow queries move to a second pool. At first one slow
run was enough, and that pool had one queue per function. On a busy machine a descheduled query could then wait behind all the
first runs of a mass reconnect. It now takes two slow runs, and re-runs have their own queue.

The number of overruns that give up their slot was limited to the number of slots. Loops that began before their function was marked
as expensive could use that up, and the next ones then held every slot for their whole timeout. A job that has run for 50 ms now
has 16 times the allowance.

Another worker started when four jobs per active one were queued. Starting one only at 3 ms of measured backlog was tried, to save
wake-ups. At scale 0.02, servers used 1.62, 1.73, 1.44 cores against 1.62, 1.64, 1.57, and claim-to-board p99 was 132, 92, 104 ms
against 81, 82, 81, at load averages near 100. It was not kept then, and is now (`rerun-cost.md`).

Workers leave an eighth of the processors idle, since the Go runtime polls the network only every 10 ms while all are busy. Its
gain was not measured.

## Repeated writes to a large herd

Ten writes a second to a row that 16,667 queries on a server have read ask for more processor time than it has, and the passes ran
back to back. A herd of 4,096 queries or more now starts a pass at most once in 40 us per query, up to 500 ms. Its queries are marked
at once, so none is relabeled past the write; only their scheduling waits. With two such servers on six cores, and together with a
lower number of workers, bystander p99 went from 367 to 180 ms and the last delivery from 1,011 to 845 ms, in one run each.

## Groups

Asking every member for the highest label among them never ends under constant writes, because the answers overshoot. Running
every member for the group alone would end sharing. A round therefore fixes one label, takes each shared result that was already
exact there, and runs privately only a member that has changed since.
