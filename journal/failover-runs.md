# Runs of `chaos` and `hot` around the fixes to failover

The fixes are bugs/descriptors-run-out.md and bugs/second-failover-fills-one-server.md. Unless stated, the machine had 32 cores of an AMD EPYC, a limit
of 20,000 open files and no other work, but its host had other tenants. Times are in seconds. The bounds are 2 for a push, 3 for an outage and 5 for resume p99.

## Scale 0.1

`chaos --preload 1 --scale 0.1 --sample 0.125 --faults kill-zone,isolate-zone,pause-server,isolate-server,empty-disk` has 34,000 sockets on 4 servers.
Before the fixes, each of these failed three of three runs:

| Commit | Result |
|---|---|
| `8c8bdf6` | `isolate-zone`: push 4.83, 4.46, 8.0; outage 5.2, 4.9, 8.0; resume 5.2 to 5.5. `pause-server`: push 1.98, 2.18, 1.56 |
| `9c81c87` | `isolate-zone`: push 4.6, 1.16, 4.3. `isolate-server`: outages of 4.0 and 4.8 |
| `5b1512e`, zone faults on a noisy host | 7.8 to 24 |
| `0a9048b`, an experiment on that host | No better |

These runs omit `empty-disk`, and sampled each server's connections. A cell has the worst push, the outage and resume p99:

| | `kill-zone` | `isolate-zone` | `pause-server` | `isolate-server` | Violations |
|---|---|---|---|---|---|
| Before, 12 servers, noisy host | 0.43, 0.86, 2.62 | **3.45, 4.26, 7.31** | 1.41, 1.74, 2.67 | 1.12, 1.42, 2.38 | 4,224 |
| Before, 6 servers | 0.18, 0.59, 2.34 | 1.59, 2.15, 4.95 | **3.15, 3.17**, 3.77 | 1.36, 1.52, 3.39 | 1,171 |
| Before, 4 servers, scale 0.03, 6,000 files, 8 busy cores | 0.49, 0.69, 2.07 | **4.20, 4.67**, 4.88 | **3.45, 3.69**, 3.69 | 1.92, 2.31, 2.82 | 3,244 |
| After, 4 servers | 1.35, 0.73, 4.62 | 1.19, 1.71, **6.55** | 1.25, 1.46, 4.10 | 1.43, 1.46, 3.24 | 0 |
| After, 4 servers | 1.25, 0.76, 4.39 | 1.27, 1.70, **5.37** | 1.62, 1.64, 4.33 | 1.11, 1.29, 2.46 | 0 |

**The command still fails**, on the resume of `isolate-zone`. About 100,000 subscriptions move, mostly to two servers that have just restarted with empty caches.
These runs average 23 busy cores, so the likely limit is CPU, but no profile was taken. One server still reaches its 18,976 sockets, and refuses the rest.

The limit of open files did not bind with 6 or 12 servers.

## With 6 and 12 servers

At `9a9a74f` and `238896e`, `isolate-zone` failed six of six runs: pushes took 10.6, 3.9 and 4.0 with 6 servers, and 9.1, 9.7 and 8.2 with 12. The other three faults met their bounds.
bugs/moves-dial-every-server.md has the cause, and the runs with 12 servers after its fix.

With 4 servers, the command above without `empty-disk` **still fails** after that fix, at `17d5f4b`. Half of the servers are then in the failed zone:

| Wait for the host | `kill-zone` | `isolate-zone` | `pause-server` | `isolate-server` | Violations |
|---|---|---|---|---|---|
| 254 | 0.57, 0.96, **5.47** | **3.95, 3.74, 9.96** | **2.57**, 2.80, **8.65** | 1.18, 1.77, 3.59 | 5,277 |
| 188 | 0.69, 0.96, **6.06** | **2.55, 4.94, 12.19** | 1.18, 1.34, 2.70 | 1.71, **3.02**, 4.59 | 18,026 |
| 11 | 1.90, 0.92, 4.59 | 0.78, 1.33, **5.60** | 1.50, 1.64, 4.75 | 1.13, 1.37, 2.72 | 0 |

The kinds of those violations were not kept. The command then ran on a quieter host, alternately with the last release. All violations were late updates:

| Commit, wait for the host | `kill-zone` | `isolate-zone` | `pause-server` | `isolate-server` | Violations |
|---|---|---|---|---|---|
| `9c81c87`, 33 | 0.59, 0.78, 4.26 | **4.66, 4.68, 6.75** | 1.73, 1.89, 4.92 | 1.32, 1.94, **5.34** | 7,339 |
| `9c81c87`, 4 | 0.59, 0.67, 4.06 | **3.97, 4.45, 5.21** | 1.59, 1.61, 3.65 | 1.87, **4.20**, 4.33 | 11,285 |
| `9c81c87`, 2 | 0.15, 0.59, 1.78 | 0.91, 1.03, 3.00 | 1.54, 1.64, 3.36 | 1.93, **4.62**, 4.72 | 0 |
| `6e386b4`, 6 | 0.20, 0.82, 4.62 | 1.44, 1.67, **5.57** | 1.41, 1.64, 4.75 | 1.00, 1.14, 2.67 | 0 |
| `6e386b4`, 2 | 0.63, 0.81, 4.42 | 1.45, 1.37, **5.18** | 1.21, 1.33, 4.49 | 0.89, 1.04, 2.38 | 0 |
| `6e386b4`, 2 | 0.29, 0.81, 4.33 | 1.37, 1.46, **5.47** | 1.47, 1.60, 3.75 | 1.13, 1.33, 2.23 | 0 |

A profile of the fault with 12 servers had 8 to 17% idle time, and no single large cost.
`TestKnownIssueMassResumeMissesItsDeadline` shows the limit in virtual time.

## A busy server looks like a slow path

`chaos --scale 0.04 --subscription-servers 3 --faults pause-server` ran alternately on 8 cores of a busy machine, with a log of each slow probe:

| Delay before a probe dials a second server | Worst push | Clients that left over 0.9 s after their ping |
|---|---|---|
| 250 ms, since `108fdbb` | 1.60, **2.09**, 1.30 | 17, 1,182, 0 |
| 500 ms | 1.47, 1.18, 1.44 | 0, 0, 0 |

The slowest client had a hello 0.39 s after its ping, and left 1.1 s later. Its estimate of the round trip was 67 ms, and each millisecond above 50 adds 50 to the wait.
That is probably also the 3.15 s above. The earlier dials may add to the load; three pairs do not settle it, and 500 ms cannot pass a silent zone in time.

This was open until [server leases](server-leases.md): `TestBusyNextServerDoesNotDelayAFailover`. A client needs the same measurement to stay on a path that has just become slow (slow-paths.md).

## Scale 0.02, after the fixes

`chaos --preload 1 --faults F`, three runs side by side on 10 cores each. All nine met every bound, with no violation.

| Faults | Worst push | Worst outage | Worst resume p99 | Results checked |
|---|---|---|---|---|
| `minority` | 1.13, 1.29, 1.19 | 1.11, 1.30, 1.27 | 2.28, 2.56, 2.04 | 9.5 million |
| `kill-zone,isolate-zone` | 1.05, 1.34, 1.03 | 1.56, 1.49, 1.58 | 2.13, 2.15, 2.20 | 1.8 million |
| `slow-node`, whose pushes may take 5 s once, and whose outage has no bound | 3.37, 2.71, 2.32 | 3.15, 6.20, 4.96 | 2.84, 2.94, 3.04 | 13.9 million |

During `slow-node` the cores waited for the host a tenth of the time.

## `hot --preload 1` at `64d0a9c`

One run in each language met every bound, with no violation. With 3 servers the bound for personalized results is 8 s. Cells are the last delivery:

| | Shared: single, repeated, deploy | Personalized: single, repeated, deploy | Resume p99 of `reconnect`: shared, personalized |
|---|---|---|---|
| Go | 0.13, 0.63 | 1.24, 1.00 | 0.59, 2.85 |
| TypeScript | 0.15, 0.56, 0.60 | 2.63, 3.08, 2.93 | 0.65, 6.75 |

## `hot --preload 1` at `d308ac9`

Three runs in each language, alternately, with no violation. **The first Go run failed:** beside repeated writes to a shared result, the bystanders' p99 was
301 ms, and the bound is 250 ms. It was the first run on its machine and had the highest steady p99, 18 ms against 10 to 15, but the cause was not traced.
The other five met every bound. The first two columns of figures are the last delivery:

| | Shared: single, repeated, deploy | Personalized: single, repeated, deploy | Resume p99 of `reconnect`: shared, personalized | The same of `cold`, without a bound | Worst bystander p99 while no server fails | Wait for the host |
|---|---|---|---|---|---|---|
| Go 1 | 0.36, 0.82 | 1.20, 1.00 | 0.80, 2.61 | 4.19, 5.51 | **0.301** | 17 |
| Go 2 | 0.16, 0.58 | 0.78, 0.87 | 0.61, 2.34 | 2.18, 5.08 | 0.115 | 2 |
| Go 3 | 0.17, 0.59 | 0.82, 0.96 | 0.57, 2.44 | 2.36, 5.41 | 0.106 | 6 |
| TypeScript 1 | 0.16, 0.59, 0.61 | 3.10, 3.16, 2.68 | 0.72, 7.24 | 3.03, 14.29 | 0.119 | 79 |
| TypeScript 2 | 0.15, 0.56, 0.60 | 2.39, 2.58, 2.38 | 0.67, 6.09 | 2.42, 12.26 | 0.101 | 1 |
| TypeScript 3 | 0.16, 0.66, 0.65 | 2.62, 2.87, 2.57 | 0.78, 6.23 | 2.64, 12.65 | 0.111 | 19 |

A delivery counts as infinite if its subscription lost its socket and was closed before it resumed. Go had 4, 1 and 0 of those, and TypeScript 134, 114 and 163.
All but one, in Go 1, were in periods that allow late updates. In TypeScript 3, the last delivery of personalized `cold` was infinite.

## With server leases

From here on, a push counts until the client holds it, its reconnect included, so the figures above are not comparable with the worst push, only with resume p99. See server-leases.md.
`chaos --preload 1 --scale 0.1 --sample 0.125 --warmup 5s`, on 32 cores that ran nothing else. A cell has the worst push and the outage. Every violation was a late update.

| First version, wait for the host | Results | Violations |
|---|---|---|
| 74 | `kill-server` **2.32**, 1.27; `pause-server` **5.72, 3.79**; `isolate-server` **5.81**, 2.65; `kill-zone` **5.89, 8.14**; `isolate-zone` **8.18, 3.41** | 46,633 |
| 28 | `slow-cpu-server` **8.15**, 9.96; `slow-link-server` **3.88**, 4.44; `slow-link-to-clients` **4.98**, 3.32 | 0 |
| 2, `--haproxy roundrobin` | `pause-server` **9.36, 8.87**; `isolate-server` **17.25, 16.84** | 75,320 |

In one run of `hot --preload 1 --results personalized --variants single`, no client moved. The last delivery took 0.85 s, and the bystanders' p99 of 0.63 s missed its bound.

After the fixes to dials and departures, one run each. The machine averaged 22 busy cores in each. With `--regions grown` it has 35 Raft groups instead of 810.

| Flags, wait for the host | `kill-server` | `pause-server` | `isolate-server` | `kill-zone` | `isolate-zone` | Violations |
|---|---|---|---|---|---|---|
| None, 27 | **2.02**, 0.85 | **5.93**, 2.28 | **5.19**, 2.72 | 1.96, 0.64 | **10.53, 7.83** | 21,435 |
| `--regions grown`, 8 | 1.93, 0.79 | **4.45**, 1.44 | **4.59**, 2.24 | **4.42**, 2.68 | **8.70, 8.86** | 18,191 |
| The same with `--haproxy roundrobin`, 3 | | **3.53**, 2.37 | **5.30, 5.02** | | | 7,406 |

With `--regions grown`, `slow-cpu-server` had **5.03**, 5.73 and `slow-link-server` **4.50**, 3.43, with no violation.

**The bound of 2 s is missed.** After a pause, mutations were answered within 1.44 s, so clients had moved by then; the other three servers needed 3 s more for about 73,000 subscriptions.
The outage of `isolate-zone` is worse than the 1.3 to 1.7 s above. bugs/isolated-zone-moves-late.md has the cause that was traced later, and its fix. Reading found another possible cause: a move waited up to 10 s for a dial that hangs, as at a full
server, after the other candidates had been too busy. A client now starts another race after the last step of the first. That fix has a test, but no run at this scale. Another candidate is that a server in a minority no longer counts as 10 s late,
so its clients refuse busy servers for longer. The storage faults of `minority` and `slow-node` were not run at this scale.

At scale 0.01 on 4 cores of a busy machine, one run of `mobile-clients,slow-node` had no violation, and missed two bounds. Mobile clients reconnected 1.09 times an hour, against a bound of 0.5
and 0.01 before: the price of leaving a silent server within about 2 s instead of 8 s. `slow-link-server` had a push of 2.47 s, and one of 2.22 s after its first late period.
`slow-link-to-clients` took 2.20 s, and the other nine faults at most 1.71 s.

## With stable moves

After stable-moves.md and bugs/dials-outrun-handshakes.md, at `3ef088b6`. docs/guarantees.md has each figure. The six runs waited 314, 13, 33, 165, 23 and 2 s for the host; the first is the first figure of each row.
Every violation was a late update: 22,579 to 27,418 in each run with server faults, and none with storage and slow faults.

| Fault | Worst push before | After | Where the time goes |
|---|---|---|---|
| `pause-server` | 4.45 | 1.75 to 2.42 | Detection and dial 1.3 to 1.5, resubscription 0.5 to 1.0. 1.1 dials for each client |
| `isolate-server` | 4.59 | 2.49 to 2.83 | 1.3 to 1.7, and 1.2 to 1.8 |
| `kill-server` | 1.93 | 3.08 to 3.16 | It now ran third, with 15,000 clients instead of 8,500, so the two are not comparable. Resubscription is 2.6 to 2.9 |
| `isolate-zone` | 5.1 to 6.0 alone; 8.70 after other faults | **10.15 to 10.45** | 99% had left by 1.8 s, and resumed by 4.2 to 5.1 s |
| Behind HAProxy: pause; isolate | 3.53; 5.30 | 3.34; **8.65** | Departure: 4 to 5 dials for each client |
| `slow-cpu-server`; `slow-link-server` | 5.03; 4.50 | **5.48; 6.70** | Those that left the first resumed in 0.24 s, so the server was slow to move them |

Much of the gain is that of cheaper first runs; the changes were not run apart. **The last three rows are no better, and partly worse.** Moves are now slower by design, and a move behind one URL
is no longer urgent. Either may be the cause, and neither was measured by itself.

The 10 s of `isolate-zone` are the duration of the fault, so something waited for its end. At scale 0.01, after `kill-server`, pushes took 0.75 s, and a log showed both isolated servers in a minority
throughout, which rules out a flapping detector at that scale. An untested guess: the three earlier faults leave one server at its limit of 18,976 sockets.

A profile of a resume is flat. Each moved socket costs its server about 100 µs for the handshake and 50 µs for its token, and the Go client 240 µs for the dial, mostly in system calls. Nothing was changed there.

| `mobile-clients`, scale 0.01 | Reconnects for each client and hour | Dials in 30 s |
|---|---|---|
| Before | 1.09 | |
| `TCP_THIN_LINEAR_TIMEOUTS` on the server's sockets | 0.64, 0.64 | 2,000 to 2,200 |
| With it, three round trips for TCP's repair instead of five | 3.2, 3.5 | 2,000 to 2,200 |
| With it, a moving average of the round trip and a later race (current) | 0.64, 0.78, 0.88 | 1,100 to 1,200 |

The bound of 0.5 needs a longer wait, and a failover within 2 s at a round trip of 220 ms needs a shorter one. A dial of the client's own server could tell the two cases apart, but not behind a load balancer.

With `--haproxy leastconn`, `slow-cpu-server` at scale 0.01 took 7.2 s. Deferring accepts before the first departure was tried on overloaded cores, where it took 25 s, and dropped.

## A slow link to one storage node

The mesh replaces a link by a relay only when nothing arrives, so a congested link stayed in use. The frontier of some regions then lagged, which moved nobody, since a lost region does the same on every server.
A frontier's lag now counts as the server's own delay up to the round trip of its slowest live link. `chaos --scale 0.01 --faults slow-link-pair`, one run each: the worst push fell from 3.53 to 1.85 s, and the
mutation outage from 9.3 to 3.0 s. Relaying around a slow link would move no client, but a busy node answers late on every path; that was [built later](bugs/slow-link-gets-no-relay.md).

One default `chaos` round at bd852bb6, on 32 cores that waited 366 s for their host in 371 s, had no violation in 4.1M results, and **missed one bound:** 10 s after `overload`, the delivery p99 was 249 ms, against 100. The cause is not known.

## After the stale hang-ups

bugs/stale-hang-up-pins-a-client.md ended the 10 s of `isolate-zone`, and slow-servers.md has the changes for slow servers. Each cell has two runs on 32 cores, with the flags of docs/guarantees.md but `--warmup 2s`, and a log of each plan.
The second run also has the clients' backoff across races, cheaper tokens, and no repeated `move` on congested sockets. The runs waited 2 to 4 s for the host, but the second of the first four rows 37 s.
The runs with server faults had 3,159 to 64,595 violations, whose kinds were not kept, and those with slow faults none.

| Fault | Worst push before | After | Mutation outage | Dials for each client |
|---|---|---|---|---|
| `pause-server` | 1.75 to 2.42 | 1.70, 1.88 | 1.28, 1.48 | 1.0, 1.1 |
| `isolate-server` | 2.49 to 2.83 | **2.48, 2.33** | 1.59, 1.67 | 1.3, 1.2 |
| `kill-server` | 3.08 to 3.16 | **2.58, 2.42** | 1.32, 1.47 | 1.5, 1.6 |
| `isolate-zone`, with 18,400 and 31,000 clients | 10.15 to 10.45 | **4.50, 6.31** | 2.25, **4.02** | 1.8, 2.3 |
| Behind HAProxy: `pause-server` | 3.34 | **2.26, 2.64** | 1.90, 2.27 | 2.1, 2.8 |
| `isolate-server` | 8.65 | **2.65, 3.36** | 2.22, **3.21** | 1.6, 2.5 |
| `kill-server` | 5.93 | **3.37, 3.32** | 2.69, 2.42 | 2.9, 2.8 |
| `slow-cpu-server` | 5.48 | **3.74, 3.41** | 3.76, 3.25 | 2.1, 1.9 |
| `slow-link-server` | 6.70 | **5.60, 4.32** | 7.20, 3.91 | 3.6, 2.4 |

Which servers the first three faults take is random, so the zone may then hold half of the clients or nearly all.

### HAProxy

Wrong guess: that dials to the isolated server hung. It refused them at once. Its clients left at a steady 550 a second while the other servers were idle, and HAProxy's log had the same response time of 1 to 2 s for every server:
the benchmark's proxies had one thread each, which was always runnable. **So much of the gain above is that of a better provisioned proxy,** and the other part, the faster checks, was run apart only at small scale.
Each cell is the worst push of one run of `isolate-server` on 6 nearly saturated cores:

| Threads, `tune.maxaccept`, checks | Scale 0.02 | Scale 0.01 |
|---|---|---|
| 1, default, every 2 s | 9.8, 11.6 | |
| 1, unlimited, every 250 ms | 54, in a collapse that began with `pause-server` | |
| 1, 32, every 250 ms | | 9.6, 5.6 |
| 1, default, every 250 ms | | 1.9 |
| 3, default, every 250 ms (chosen) | | 1.2 |

The default of few accepts for each round of events is admission control: with more, forwarding falls behind, and clients take that for silence. The checks removed an isolated server after 0.5 s, and a killed one after 0.2 s.
With them and `leastconn`, one run at scale 0.01 had 4.6 s for `slow-cpu-server`, against 7.2 s before, 0.9 s for `isolate-server` and 2.1 s for `pause-server`.

### The cost of a reconnect

Every token made its worker block, in case a provider's keys had to be fetched. That flushed the pool's batches and switched workers. Only a fetch does so now. `BenchmarkReconnect`, which includes the client, took 418, 386 and 351 µs of CPU
before, and 391, 350 and 348 µs after, alternately. In its profile the server's handshake is 17% and the token 8%, mostly in system calls. Writing the handshake's response together with `hello` would save one packet of about twelve, and was not built.
Six first runs cost about 800 µs, so the accept path cannot bring `kill-server` within 2 s.

### Recovery from `overload`

The miss above did not recur in six runs of `--faults overload` alone: three at scale 0.02 side by side on 10 idle cores each, and three on 6 busy cores. On the idle cores the delivery p99 of each second was at most 54 ms from the second second after the overload.
On the busy ones, single seconds reached 223 ms long after it, and 168 ms around its start. That suggests the host's stalls and not a backlog, but the run that missed kept no timeline.
