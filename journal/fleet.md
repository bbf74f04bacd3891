# Scaling out to separate machines

[docs/fleet.md](../docs/fleet.md) has the machines and the current figures. Every figure here is one run, unless it says
otherwise, on virtual machines whose speed varied by up to 2x.

## The network is the first limit

The machines' traffic goes through a user-space tunnel. A throw-away program wrote 200 bytes in turn to 4,000 sockets,
between two pairs of idle machines:

| Writes per second | 20,000 | 40,000 | 60,000 | 80,000 |
|---|---|---|---|---|
| Echo p99, first pair | 4.3 ms | 4.9 ms | 7.4 ms | 8.6 ms |
| Echo p99, second pair | 5.2 ms | 6.1 ms | 9.7 ms | 388 ms |

Beyond that it drops packets, with no back-pressure. Twelve servers at scale 1 would each push 47,000 messages a second,
before heartbeats, replies and storage traffic. Scale 0.3 on four servers (42,000 each) showed it: 1.2 million
retransmissions per server. All later runs keep the ratio of scale 0.1, three servers per 0.1.

## 1. A fan-out that overflows the network stalls storage traffic too

At scale 0.1, claim-to-board p99 was 289 ms in two runs, and the slow seconds were those with a write to the hub. A server
wrote 6,700 pushes as fast as it could, and retransmitted 7,258 segments in 7 s. The drops also hit its storage
connections, where a retransmission timeout is 200 ms.

`--bulk-write-rate` paces large fan-outs, label-only updates and heartbeats, and lowers the unpaced part of a fan-out from
4,096 to 256.

| Rate | Claim-to-board p99 | Checkpoint delivery p99 | Hub delivery p50 | Retransmissions in 7 s |
|---|---|---|---|---|
| none | 289 ms | 186 ms | 124 ms | 7,258 |
| 30,000 | 218 ms | 116 ms | 169 ms | 395 |
| 20,000, on other machines and 18 minutes of other commits later | 98 ms | 56 ms | 190 ms | not read |

It is off by default: a server cannot see the limit, and on a network without one it only delays the fan-out.

## 2. All requests without a home went to one region

Scale 0.3 collapsed in every one of seven runs: 8,600 of 15,000 commits a second in one that was measured, millions of
refusals, and no recovery while the load lasted. Wrong guesses, in order:

| Guess | Test | Result |
|---|---|---|
| The servers' packet rate | 9 servers instead of 4 | collapsed |
| Shared sockets carry wrong homes | one socket per user | collapsed |
| Refused mutations return too fast | 4,000 a second instead of 20,000 | collapsed |
| Bursts to clients | `--bulk-write-rate` | collapsed, now with few retransmissions |
| Snapshots stall the receiving node | the change of section 3 | collapsed |
| Balancing by write rate feeds on its own stalls | all regions weigh 1 | collapsed |

Reading the *rates* of every storage node's counters side by side found it in one step: one node refused 8,488 prepares a
second as overloaded, and all others recovered about 1,000 transactions a second that waited for it. A request without a
home is recorded at one of 256 anchors, and these were all in one region. That region never split, because load was
counted from the commits that reach the feed, and a request record does not. Every client's first call has no home, so a
cold cluster sent its whole commit rate through one Raft group with a limit of 1,024 transactions. Refused clients never
learned a home, which made the state permanent. 5,000 a second had just fit.

Two changes: a prepare with only a record counts as load, and from six stores on the anchors are split into 2 to 4 regions
per store. Splitting by load alone doubles the regions every 10 s at best, which is too slow for a mass reconnect; this
was argued, not run. Afterwards scale 0.3 kept up with its 15,000 a second, and scale 0.6 with 30,000.

## 3. Small snapshots were ingested on the node's loop

A node's disk filled and it stopped, which cost 0.5 s. But 45 s later, when repair began, mutations took up to 9.7 s. The
30-minute chaos run had outages of 3.9 to 7.0 s in 9 of its 15 disk replacements. Placement sends up to 128 small regions
to a store at once. A snapshot of more than one chunk (256 KiB) became five synced files and an ingestion, all on the event
loop, and the engine logged write stalls.

A snapshot of up to 4 MiB for a new replica is now an ordinary write.

| | Before | After |
|---|---|---|
| Mutation outage in 10 disk replacements, one machine, one run after the other | 1.1-2.1 s | 0.5-0.9 s |
| Slowest mutation during repair after the full disk, separate machines | 9.7 s | under 0.5 s |

That was not the only cause: a later 30-minute run at scale 0.02 on 8 cores still had outages of 3.8 to 19.3 s in six disk
replacements, and the same run at scale 0.01 had none above 3 s. They were not investigated.

Larger snapshots are still ingested on the loop. They arrive at 32 MiB/s per sender; their stall was not measured.

## 4. Messages that grow with storage nodes x servers

A busy node sends each server a frame per batch, and the server answered almost each with a request for progress: by
arithmetic up to 6,000 messages a second in each direction per server, with 60 nodes. A frame now says that the node is
sending periodically, and the server then asks for nothing. Its gain was not measured by itself.

The frames remain, as do the pings that detect a failed link within 300 ms. So does the broadcast of every commit to every
server, which at scale 1 was 20 of a server's 102 CPU seconds in 40 s. Filtering the feed by interest is the next step for
a larger fleet.

On one 8-core machine, 60 storage processes and 12 servers used 6.3 cores with no load at all: 6.5% of a core per storage
node and 20% per server. Splitting 8,000 regions then starved the processes until links flapped, and never finished. That
run says only that 8 cores are too few; idle cost was measured on separate machines instead.

## 5. A step from no load to full load

With the anchors fixed, scale 0.3 still pushed 2 to 3 s late during the first 13 s of traffic, in three of three runs. At
that moment no client has a home, so each commit has two participants, and no mutation's reads are cached. At scale 1 the
same step put 9 of 30 servers into overload, twice, and they stayed there until the load ended. No result was wrong.
`--ramp` separates that transient from the steady state. With a ramp of 36 s, 4 of the 30 servers still fell behind. The
transient itself is not fixed.

## 6. A slow link multiplied its own traffic

Loading scale 1 writes over 100,000 rows a second, and every server receives them all. Twice the slowest server never caught up.
One was 80 s behind, and received 180 MB/s while it committed nothing; the other had restarted its streams 6,753 times. A
server asked for a restart after 400 ms without a frame, and again every 100 ms. Each restart fetched a catch-up of all 135
regions of that node, which was requested again while it waited in the same queue.

Silence now sends only a keepalive, since a lost frame shows as a gap anyway. Restarts after a gap back off, and a catch-up is not
repeated while its node's replies keep arriving. **This is not a full cure.** In one of three later loads a slow server again
refused mutations for over a minute, though with 266 restarts and a lag of 0.3 s when it was stopped. The feed had no flow control; `first-result-timeout.md` adds it.

## 7. Open: a killed server overloads the others

At scale 0.6, with 29 servers, killing one moved 42,000 subscriptions. They resumed with a p99 of 1.3 s. Then the p99 delivery
rose to 15 s within 7 s, and did not recover in the remaining 11 s of traffic. At scale 0.3 the same fault was over in 4 s. No profile
was taken. Throttling first runs while re-runs are slow came later, and has not been run here.

## Mistakes in the method

- The first fault run had servers of two cores. After one lost its clients, the other two were saturated, and 697 pushes
  were late by up to 0.14 s, long after any fault. The run was repeated on servers of eight cores. Its "full disk" never
  filled, either: the engine reuses its log files, so a node needs new space only at its next flush.
- The first power loss of all storage nodes took 33 s to recover from, with a saturated generator and before the change of
  section 3. Five updates were then late. The repeat took 13.9 s.
- Two of 10,000 seeds of the `held-lock` scenario never finished: it dropped the resolve of a transaction from before its start.
- The benchmark's coordinator kept its storage client open, and so received every commit. At scale 1 that saturated a
  machine that it shared with three workers.
- An overloaded run with `--settle-timeout 15s` ended with 411,825 mutations unanswered, and the checker reported 898,822
  wrong results, since its model lacks a commit that was never acknowledged. That explanation was not verified for that
  run. The overloaded runs that did settle, at scales 0.3 and 1, had no wrong result.

## Second pass, with batches of 20 ms

Scale 0.3 on 18 storage nodes and 11 or 12 servers, one run each, in order:

| Change | Claim to board p50 / p99, ms | Note |
|---|---|---|
| Servers of 4 cores, no ramp | 98 / 395 | 4,332 late updates. Each move of a busy region reset it on every server, 8 times per server in 10 s |
| A moved region keeps its leader for 500 ms; 35 s of warm-up | 92 / 200 | One reset per server. 2,614 late updates, with examples from the step to full load |
| Servers of 6 cores, a ramp, the oracle gathers for 4 ms, no `--bulk-write-rate` | 88 / 237 | Each server's device queue dropped 12,000 to 39,000 packets |
| `--bulk-write-rate`, a minimum retransmission timeout of 40 ms, faster frontier lookups | 90 / 191 | |
| The same with batches of 10 ms | 73 / 206 | 15% more CPU |
| 20 ms, prepares oldest first; the server with the most stolen CPU replaced | 95 / 199 | |

I expected shorter batches to bring the p99 under 150 ms. They moved only the median. A checkpoint is answered in 50 ms at the median, and a
claim also reads from storage before it commits. The slowest servers were mostly those with stolen CPU; that this causes the tail is not proven.

At scale 1 a server spent 10% of its CPU on frontier lookups, since region boundaries share more than the 8 bytes that the search compared
inline. It now compares 24, and skips the lookup for a commit above every published frontier. The gain was not measured by itself.

Three runs at scale 1 gave a p99 of 549 ms, one of 29 s, and a timeout while subscribing (docs/fleet.md). The faults and the hot write were to be
repeated at scale 0.3, but an error in the script that starts the coordinator meant that they never ran. One `chaos` run at scale 0.3 on servers of 4 cores, into which no
fault was injected, had pushes of up to 3.1 s and no wrong result.

## Third pass, with the intent feed

One run each, in order, without a ramp. The 12-server runs have 1,200 sockets.

| Run | Claim p50 / p99, ms | What it showed |
|---|---|---|
| 0.25, 3 servers, 1,500 sockets | 91 / 16,318 | One server's tunnel saturated. Mutations waited 7 ms for the feed, since their snapshots were ahead of it |
| 0.33, 4 servers, 264 sockets, storage on 3 cores | 85 / 301 | Replication took 9 ms, against 6 on 5 cores |
| The same on 5 cores, without and with pacing | 75 / 220, 77 / 201 | The oracle's store also led four times the usual transactions |
| 1, 12 servers | No first results | Section 8 |
| With a bound on fetched spans | 189 / 19,530 | Section 9 |
| With 3 s before a shared delay moves clients | 169 / 24,248 | Section 10 |
| With frames of 1 MiB | 130 / 7,209 | The server on the machine with most steal time refused mutations |
| 1, 36 servers, 340,000 sockets | 125 / 5,734 | One generator machine was saturated: its lag reached 3.6 s. 46,673 late updates |
| The same with that machine replaced | 121 / 573 | 17,932 late updates, outside the measured time; the examples are 2.0 to 2.3 s, and I did not trace them |

`a97cea8` had 116 / 348 ms on 36 servers, with a ramp and `--bulk-write-rate`. Its 20 ms clock sent far fewer packets, and on this network that is worth
about as much as the round trips that the new path saves.

### 8. Every server fetched every row of a bulk load

A large transaction's intent names spans, and a server cannot tell whether its hash table caches a span, so it fetches the rows. Nothing bounded that queue, and
each update rebuilt an index of all of it. After 85 s of loading, every server was 100 s behind and had 18 GB. Beyond 512 spans a server now resets them. Loading took 12 to 39 s.

### 9. Shedding made the servers uneven

Servers shed clients when their lowest frontier was 500 ms late, which among 50,000 commits a second is often one lock. All twelve did, with local delays of 11 to 92 ms,
and then had 112,000 to 282,000 subscriptions. A shared delay now has to last 3 s.

### 10. A frame was at most 64 KiB

The fleet's intents are about 2.5 MB a second, and a server gets one frame per round trip. From a cycle of 25 ms on, it fell behind for good.

### Wrong guesses

- The kernel's TCP counters showed 99,000 segments a second, and I believed them. They include the tunnel's own connections; the device had 20,000 to 30,000.
- The benchmark waited for every store to lead half its share, which the oracle's store no longer does. That cost one run.

### A store for the oracle

From 16 stores on, the oracle's store leads nothing else. I first gave the system region a fortieth of all weight, which also moved replicas and left stores 19 to 46% from even in
the planner's tests. The same share for leaders alone failed the tests of even leaders and of hot regions on 6 and 9 stores. A full weight from 16 stores on, added before replicas were planned, raised the copies from under 13,500 to 14,149.

### Frames per commit

At scale 1 on 12 servers, by the first message of each frame. Pacing puts several in one packet.

| Raft | Prepare | Its answer | Resolve | Request for a value | Its answer | To the oracle | From it | Reads, both ways | Other |
|---|---|---|---|---|---|---|---|---|---|
| 3.2 | 1.7 | 1.5 | 1.5 | 1.4 | 1.5 | 0.4 | 1.0 | 0.3 | 0.2 |

### Open

- The oracle's egress: 90 MB/s to 36 servers. Intents need a relay, or a filter by interest.
- Each of 23 leader transfers a second moves the fence, which cost 7,000 rounds of ReadIndex a second.
- Spreading 8,000 new regions from one store took 18 to 243 s, with long pauses.
- A packet that the tunnel drops stalls its link for the kernel's 200 ms. At scale 0.06 with 20,400 sockets, about one second in four had a push that late.

## Figures of the 20 ms design

These were in the manual at `a97cea8`.

### Scaling

**Scale 0.3 is the largest that this version ran without a late update, and only scale 0.1 meets the required claim-to-board p99
of 150 ms.** At scale 1 the cluster takes all 50,000 commits a second and no result is wrong, but neither run is valid.

| Scale | 0.1 | 0.3 | 1 | 1, other machines |
|---|---|---|---|---|
| Storage, server and generator machines | 6, 4, 4 | 18, 11, 10 | 60, 36, 28 | 60, 36, 30 |
| Sockets | 34,000 | 102,000 | 340,000 | 340,000 |
| Subscriptions, intervals | 0.2M, 10M | 0.6M, 30M | 2M, 100M | 2M, 101M |
| Regions | 822 | 2,470 | 8,134 | 8,134 |
| Commits per second, by scheduled time | 4,996 | 14,991 | 49,948 | 49,969 |
| Claim to board, p50 | 74 ms | 95 ms | 129 ms | 219 ms |
| Claim to board, p99 | 136 ms | **199 ms** | **549 ms** | **29 s** |
| Cores of storage, of servers | 3.0, 3.6 | 11, 14 | 41, 74 | 44, 80 |
| Subscriptions per busy core | 30,200 | 24,000 | 17,300 | 16,100 |
| CPU per commit | 1.3 ms | 1.7 ms | 2.3 ms | 2.5 ms |
| Clock error between generators | 9 ms | 10 ms | 12 ms | 17 ms |
| Results checked | 0.4M | 1.3M | 4.0M | 3.8M |
| Violations | 0 | 0 | **12,397 late updates** | 0, and 542,810 late updates in overload |
| `--ramp`, `--warmup`; 30 s were measured | 15 s, 20 s | 15 s, 20 s | 20 s, 20 s | 20 s, 15 s |
| Commit | `5421192` | `5421192` | `cc8eb55` | `7514e38` |

- The late updates of the third run void it. None was in the measured time; its examples are from the ramp.
- In the fourth, 3 of the 36 servers refused mutations, and three storage nodes often had no quorum in time.
- A third attempt at scale 1 ended before its traffic, because a subscription had no first result within a minute. Servers were refusing
  new subscriptions, and two storage nodes had just joined.
- A [feed that never recovered from congestion](first-result-timeout.md) reproduces both on one machine. It is fixed, but no run on separate machines has that fix,
  nor the one that keeps each storage node to about 7 peers.
- Cost per commit at scale 1 is 1.75 times that of scale 0.1, against a required 2. Every server applies every commit.
- All runs but the third set `net.ipv4.tcp_rto_min_us` to 40 ms. Without it and without `--bulk-write-rate`, scale 0.3 had a p99 of 237 ms.

### Faults at scale

This section and the next are from builds before `189d4d3`, which needed about twice the CPU, on larger machines. They have not been repeated.

`readset-bench chaos --urls ... --sample 0.125 --allow-late-updates`, with the faults injected from outside. Neither run had a wrong
result or a lost commit. Each cell is the worst push delay, then the mutation outage; the bounds are 2 s and 3 s.

| Fault | Scale 0.3, 9 servers | Scale 0.6, 29 servers |
|---|---|---|
| None | 1.1 s, 0.8 s | 0.6 s, 0.7 s |
| A storage node is killed | 1.1 s, 1.3 s | 0.6 s, 0.7 s |
| The oracle's leader is killed | 0.8 s, 1.0 s | 1.3 s, 0.9 s |
| A server is killed | 1.8 s, **3.8 s**; all resumed in 4.4 s | **15.8 s, 15.8 s**; resume p99 1.3 s |
| One region loses its majority | Its readers wait for it | Its readers wait for it |
| Delivery p99 of each second meanwhile, over all subscriptions | 0.16-0.75 s, as before it | 0.20-0.35 s after the first second; 0.16-0.34 s before it |

At scale 0.6 the dead server's clients resumed quickly, but the cluster was then overloaded until the traffic stopped 18 s
later, and 4,590 updates were over 4 s late with no notice of staleness. The cause was not found. A later change makes first runs
yield to re-runs, and has not been run at this scale. Both runs also had late updates before or after the period of faults: 47,989 at scale 0.3, and
1,889 at scale 0.6.

### Hot write

`readset-bench hot --urls ... --variants single,repeated`: 200,000 subscribers on 30,000 sockets, beside the load of scale 0.3 on 9
servers. It was not run at scale 0.6. No result was wrong, and **every time bound was missed**; 79,216 updates were late. The
steady load already takes most of these servers' packet rate. [performance.md](../docs/performance.md) has the figures of one machine.

| Result | Writes | Delivery p50 | Last delivery (bound) | Bystander p99 (bound 0.25 s) | Extra storage reads |
|---|---|---|---|---|---|
| Shared | 5, one at a time | 0.44 s | 1.7 s (1 s) | 0.44 s | 2,972 |
| Shared | 50, at 10 a second | 2.5 s | p99 4.9 s, maximum infinite (2 s) | 2.0 s | 6,102 |
| All different | 5, one at a time | 0.32 s | 3.5 s (2.7 s) | 0.54 s | 4,304 |
| All different | 50, at 10 a second | 0.98 s | p99 7.4 s, maximum infinite (2.7 s) | 6.9 s | 500,590 |

### Machine faults

[journal/chaos.md](chaos.md#separate-machines) has partitions, power loss, slow disks and clock steps, and the long fault runs.

### Idle cost

`readset-bench idle --storage-nodes 60 --subscription-servers 12 --empty-regions 8000 --preload 1 --duration 15s` runs the fleet's 72 processes
and 8,214 regions on one machine. One run at `ab3f725`, on 10 cores of a busy one, in percent of a core:

| Load | Storage node, median | Busiest | Server, median | Delivery p99 |
|---|---|---|---|---|
| None | 4.0 | **10.3** | 7.5 | |
| 6 commits a second | 5.5 | 12.5 | 10.0 | 77 ms |

The target for an idle storage node is 5%. The oracle's leader misses it, since it also answers every node's reports and every server's probes.
Neither cost grew from 15 to 60 nodes ([journal/idle-cost.md](idle-cost.md)). Every node still sends every server 10 frames a second.

### TLS

Scale 0.01 on 8 cores, with 3 storage nodes and 2 servers, at commit `ab3f725`. Three alternating runs each, with
`dispatch --urls`, and no violation:

| TLS | Cores, both tiers | Claim-to-board p50 | p99 | Bytes per push |
|---|---|---|---|---|
| None | 1.39, 1.44, 1.40 | 34-35 ms | 60-76 ms | 228-235 |
| Between nodes (`--certs-dir`) | 1.63, 1.51, 1.55 | 36-42 ms | 57-76 ms | 229-234 |
| Also to clients (`--tls-cert-file`) | 1.74, 1.55, 1.46 | 37-38 ms | 70-94 ms | 254-262 |

By the medians, TLS between nodes adds 11% of CPU. What TLS to clients adds is within the spread of the runs.

### Soak

**The disk is flat after 75 minutes, since request records are kept for an hour, and the servers' memory after 20. Storage memory and p99 are not shown to be flat.**
Each run was `readset-bench soak --duration ...` at scale 0.01, on 4 cores of a machine that ran other benchmarks. Neither had a violation. A cell compares the first and
last third after the warm-up, and a bold one misses its [bound](../docs/benchmarks.md#soak). Sizes are sums over a tier.

| Commit, duration | `b6ec3a1`, 96 min | `6f0807c`, 135 min |
|---|---|---|
| Delivery p99, ms | 82 to 99 | **80 to 109** |
| Storage memory, MiB | **975 to 1,050** | **901 to 1,023** |
| Server memory, MiB | 813 to 824 | 804 to 826 |
| Disk without request records, MiB | 778 to 752 | 774 to 748 |
| Disk after minute 75, MiB | 1,169 to 1,174 | 1,167 to 1,173 |
| Cores that the hypervisor stole from the machine | 0.7 to 1.5 | 0.3 to 2.1 |
| Results checked | 4.4M | 6.2M |

Storage memory rises and falls between 840 and 1,150 MiB in both runs, and had its maximum in minute 12 of the first and minute 67 of the second.

## Fourth pass, with large regions and request homes

**Question.** On one machine, large regions and request homes cut the Raft groups and participants of a commit. Do they also cut the packets between machines, which set the latency of the
third pass, and which step of a claim is then the slowest? Loopback has no cost per packet and no loss, so it cannot say. The smallest cluster with the fleet's ratios that showed the
problem is a third of the fleet: 20 storage nodes of 4 cores, 4 servers of 8, and 5 generators.

**Second question,** for the same cluster. Do the bounds for storage faults hold at peak with few, large regions? One leader now carries a twentieth of all commits, and a silent machine differs from a killed process.

One run each, on 264 sockets, with mutual TLS. The hosts were oversubscribed: most machines lost 0.3 to 2 s of CPU to theirs for each second that they used, and one generator 6 cores.

| Run | Result |
|---|---|
| Steady | Claim 50 / 623 ms, against 77 / 201 in the third pass. The p99 is from two seconds in which a generator lagged by 1.4 s; the median second had a delivery p99 of 119 ms. 143 Raft groups, 96% one participant, 15.4 cores of storage (23) and 9.9 of servers (14), 9.6 frames a commit (12) |
| Storage faults: a kill, a pause, a power loss, the oracle killed, a zone cut off | Worst push 0.46 to 0.65 s, slowest answer 0.58 to 0.85 s. No violation in 2.1M results |
| The restart of the killed node | Once a push of 0.98 s and an answer of 3.3 s, while one server reported a local delay of 0.57 s. Six other restarts had no such effect, so I take it for that server's host |
| One of four servers killed | **A collapse that outlasted the 27 s of traffic:** resume p99 29 s, an answer of 52 s, 211,751 refusals, 30 late updates without a notice. The servers used 4.5 of their 8 cores |

Timestamps are a third of all frames: each batch goes to three voters, and each answers. The kernels retransmitted almost only segments that had arrived, and the devices dropped none.

**Third question.** What limits a server that has idle cores while it takes over 55,000 subscriptions? It needs a feed of 16,500 commits a second, and so the same cluster, this time with profiles of the collapse.

The collapse repeated, for 17 s. A goroutine dump had 4,894 first runs that had their rows and waited for a processor, and most processors waited for the cache's mutex. My first
guesses, the clients' backoff and the storage nodes' reads, were wrong: storage was half idle. [Two causes fed each other](mass-resume.md).

**Fourth question.** With [that fixed](mass-resume.md), one [witness](witnesses.md), the [shorter retransmission timeout](retransmission-timeout.md) and fewer round trips, does a third of the fleet meet the claim p99 of 150 ms and the
bound for a killed server? If the p99 holds, the same question goes to the whole fleet on 12 servers.

| Run | Result |
|---|---|
| Steady | Claim 45 / 118 ms, 9.3 frames a commit, no late update. 0.3 leader transfers and 5 confirmations a second, so the fence no longer matters |
| One of four servers killed, on slower machines than before | No collapse, but resumes took 24 s at 2,300 a second and server, and an answer 9 s. Half of the processors waited for the cache's mutex |

**Fifth question.** Does a cache miss that takes that mutex once, instead of three times, raise the rate of resumes? Both builds alternate on the same machines.

It does not. One run each: the three servers resumed 1,557, 4,788 and 3,546 subscriptions a second with the change, and 1,573, 7,343 and 5,249 without; the last took 25 and 23 s. Processors then waited
for the one remaining acquisition, or for the mutex of the storage client. The change gave the flights of reads a mutex of their own, and published the log's view atomically; it was dropped. The slowest server had little CPU left
once it had a third more clients, and used 5.5 of 8 cores. I think that on these machines a sleeping waiter is costly to wake, so that any contended mutex caps the rate. Installing fills and sending reads in batches, on one task, is the next thing to try.

### The whole fleet

60 storage nodes and 12 servers on 1,200 sockets, with server leases. Neither run had a wrong result or a lost commit, and **both collapsed:**

| Run | Claim p50 / p99, ms | Late updates | Refusals | First runs a second |
|---|---|---|---|---|
| Default settings | 105 / 647 | 2.0M | 283,726 | 27,800 |
| `--cache-size 3GiB` and a ramp of 15 s | 65 / 1,843 | 1.2M | 96,453 | 22,100 |

The workload itself has about 3,000 first runs a second. The others are resumes: servers closed 72 to 79 sockets a second, although all were late alike, and each resume made its new server later. I first blamed the cache, which was full
at its default of 1 GiB; the second run rules that out as the cause. The servers used 2.8 to 4.4 of their 8 cores, and 18% of that [searched the commit log](mass-resume.md#single-keys). Storage took 39 to 42 cores (64 in the third pass), with 319 Raft groups and
7.5 frames a commit in the second run, resumes included (13).

Seven servers had asked for 861 moves among 1,200 sockets. A busy server moved clients to any server with a delay of at most 400 ms, and a server's backlog of resumes counts as at most 400 ms, so a target qualified however overloaded it was.

**Sixth question.** Does the fleet hold if a busy server needs a target below 200 ms, and with the cheaper search of the log?

It does not. One run on other machines: claim 91 / 1,925 ms, 757,636 late updates, 165,242 refusals, 16,300 first runs a second, 5.8 frames a commit, and no wrong result. A generator lagged by up to 2.7 s. Eleven servers still asked for 957 moves,
so that bound was not the whole cause; it stays, since a target with a backlog cannot help. The servers used 2.9 to 3.9 of their 8 cores while mutations waited 0.3 to 1.2 s for admission. So the next question is why a server with idle cores
is late at all. The candidates are its mutexes, the tunnel's share of its cores, and stolen time; a run with moves turned off would separate cause from effect.

## Fifth pass

**Question.** Why is a server of the whole fleet late while it has idle cores? A third of the fleet does not show it, and one machine has neither 60 stores nor the cost of a packet.
The run uses a build whose servers never move clients, and records execution traces, and the CPU time of each machine by second.

One run of 30 s, with `--cache-size 3GiB`: **no collapse.** Claim 80 / 514 ms, no late update, 4 refusals, no violation in 3.9M results. The servers used 2.4 to 3.1 cores.
So my conclusion of the fourth pass, that servers are late by themselves and moves only amplify that, was wrong: the moves caused the collapse.

The p99 is mostly the machines'. The generators lagged by 232 ms at p99, and lost up to 4.9 of their 8 cores to their hosts; servers lost 0.1 to 2.5, and the oracle's machine 1.2 of 4. On five
such machines at scale 0.03 to 0.04, the claim's p50 went from 22 to 108 ms between runs while one busy core's machine lost 0.5 to 5 cores. Two threads a process instead of eight did not help (22 and 45 ms against 27 and 29).
The first touch of memory costs 2.6 s a GiB there, and 0.4 s once the host has backed it.

| Step, by the nodes' histograms | p50, at most | p90, at most |
|---|---|---|
| Round trip | 6 ms | 13 ms |
| Timestamp | 26 ms | 51 ms |
| Replication | 6 ms | 13 ms |
| A server fetches a value | 13 ms | 51 ms |

Three quarters of all waiting for mutexes was for that of the storage client: each change of a route woke every operation.

**Second question.** Does the fleet hold with default settings, now that [moves are stable](stable-moves.md), unread keys are skipped and first runs take no mutex? Do relays pay at 60 stores? Do the bounds for faults hold at that size?

One run each, at 06373be3, with no wrong result or lost commit:

| Run | Claim p50 / p99, ms | Late updates; refusals | Notes |
|---|---|---|---|
| Default | 73 / 408 | 55; 13,296 | One server lost 4.9 to 6.4 of its 8 cores to its host for the last 7 s. It had all refusals, and moved its clients. No other server did |
| `--oracle-relays 8` | 89 / 295 | 0; 17,214 | All refusals were of one server, which lost 2.2 cores and had round trips of 13 to 50 ms. The relays' hop adds 16 ms to the median, so they do not pay here |
| A storage node killed, paused and restarted; the first node killed | | | Worst push 0.7 s, no different from the seconds without a fault |
| A server killed | | | Worst push 5.2 s, for its subscriptions; slowest answer 1.8 s |
| Then a second one paused | | | Worst push 6.0 s. The ten others refused about 100,000 mutations, and some answers took 27 s |

Before the first fault of that run, answers took up to 18 s while a server lost 3.2 cores. I did not find which server refused after the pause; none lost more than 1.2 cores then, and each sent 75,000 to 92,000 segments a second, with the tunnel's.

**Third question.** Does a real cluster carry 150,000 commits a second? One machine gives 3,100 a second and core, so it takes 17 storage nodes, 8 servers and 5 generators of 8 cores.

It does. One run at 2566208e (the report of an earlier one was lost in transfer): 50,000, 100,000, 150,000 and 180,000 commits a second were all committed, with no refusal or violation. The answer's p50 rose from 24 to 46 ms, and its p99 was 120 to 222 ms, with one
storage machine losing 3.7 cores. At 180,000, storage took 48 cores and the servers 27.

**Fourth question.** Does the fleet hold on 36 servers with a socket for each user? Each push is then a packet, which only separate machines charge for.

It does not. One run at b6ca7ef4, on 25 generator machines, gave no report. The servers were healthy: 1.7 cores each, and a p99 under 250 ms from commit to push. But five generator machines, with 13,600 clients each, saturated their tunnels,
and had not recovered three minutes after the traffic stopped. One of them made 1.57M dials and retransmitted 7.2M SYNs, at 44,000 a second, and answered 8.6M late segments with a reset. Each client kept about three dials open,
and abandoned each before its answer came. Heartbeats were 11,500 of a server's 28,400 writes a second.

**Fifth question.** Where is the next limit of the commit rate, now that servers follow only the indexes that they read? 500,000 a second would take 41 storage nodes, 18 servers and 10 generators, of 8 cores each.

One run at e8eeca6c, 10 s a step, with no violation in 18.5M replies:

| Offered | Committed | Answer p50 / p99, ms | Refusals | Cores of storage, of servers |
|---|---|---|---|---|
| 100,000 | 99,991 | 43 / 186 | 0 | 51, 23 |
| 300,000 | 294,911 | 68 / 3,850 | 29,831 | 89, 41 |
| 400,000 | 382,416 | 69 / not answered | 210,217 | 104, 46 |
| 500,000 | 488,867 | 80 / not answered | 185,650 | 109, 53 |

The oracle's process took 2.7 cores, and its machine sent 91,000 segments a second. No process took more than 4.1 of its 8 cores, while storage machines lost up to 3.8 to their hosts and servers 2.2. I take the refusals for those of servers whose commits took longer
than the 100 ms at which the admission window shrinks: the p90 of a commit was 51 to 102 ms.

**Sixth question.** What are the figures of the fleet on 12 servers with today's server, in three runs, with TypeScript, under faults and with a hot write?

At ae205c45, with default settings. No run had a wrong result or a lost commit. Two Go runs, not three.

| Run | Claim p50 / p99, ms | Late updates; refusals | Notes |
|---|---|---|---|
| Go | 40 / 237 | 6,908 in the warm-up; 0 | One server lost 4.8 cores to its host, and moved its clients. Generator lag p99 72 ms |
| Go, that machine replaced | 43 / 260 | 0; 0 | The new machine lost 4.2 cores. Generator lag p99 43 ms |
| TypeScript | 43 / 198 | 0; 0 | Servers took 36 cores, against 27 with Go. Generator lag p99 4 ms |

| Event, one run each | Worst push | Slowest answer |
|---|---|---|
| The oracle is killed | 0.6 s | 0.9 s |
| A storage node loses power | 0.5 s | 0.7 s |
| A zone of 20 storage nodes is cut off for 8 s | 0.8 s | 1.4 s |
| A server is killed | 3.3 s | 2.9 s |
| A server is paused | 4.8 s | 4.1 s |
| Five writes under 200,000 different results | 0.6 s; bystanders' p99 123 ms | |

Throughout the last 40 s of the run with faults, a few sockets a second moved, each within 350 ms. I did not find which server asked for that.

**Seventh question.** Does the fleet hold on 340,000 sockets once [clients slow their dials](bugs/dials-congest-their-link.md)? This run has 33 generator machines, so it cannot tell that change from the lighter load of each link.

Not yet. One run at 9de7c757: claim 53 / 45,613 ms, 625,179 late updates, no refusal and no wrong result. Thirty machines made about 12,000 dials each, for their 10,300 clients. The other three fell into the storm, with 164,000 to 370,000 dials
and up to 33,000 retransmissions a second. Two of them had lost 3 to 5 cores to their hosts just before. **They now recovered, but only after 40 to 80 s,** when the traffic had stopped. A healthy machine sent 60,000 segments a second, with the tunnel's, and a saturated one 120,000 to 148,000,
so the links had room for twice the load and not for the dials. The first two races of a client still make 14 dials. The next thing to try is a race that makes one dial unless the client has evidence that its own path works.

## Sixth pass

**Question.** Does the fleet hold on 340,000 sockets, now that a stall of a link no longer starts a [storm of dials](bugs/dials-congest-their-link.md) in the model? Only separate machines have links that saturate.
It takes the cluster of the last run: 60 stores, 36 servers and 33 generators. Each machine touches its memory before the nodes start, since the first touch is slow there.

One run at 2a447f9c, **without a report:** its slow generators needed almost three minutes to read the data back, and I gave the machines back while the checker ran. So it says nothing of latency or of wrong results.
The machines' counters show no storm. A generator made at most 1,400 dials and 5,000 retransmissions a second over 10 s, against 8,000 and 44,000 before, and no link stayed saturated.

But 7 of the 36 servers shed their clients, and six generators lost 2 to 5 cores to their hosts. Most of those machines lost as much before any traffic, so touching memory does not help, and the loss is a property of the machine.

**Second question.** What are the figures of the final commit, on 36 and on 12 servers, and under faults, on machines whose hosts give them their cores? The cluster starts with spare machines. All run the same
probe for 12 s, and those that lose the most time to their hosts are given back before any node starts. The 12 servers and their generators are a part of the first cluster.

At 648f1272. Of 162 machines, 32 were given back after the probe; those that stayed lost at most 0.56 cores in it. **The selection did not work:** under the fleet's load, 8 of the 36 servers lost 3 or 4 cores at some time,
and machines that had lost nothing in one run lost 3 or 4 in the next. My conclusion above, that the loss belongs to a machine, was wrong. No run had a wrong result or a lost commit; docs/fleet.md has the tables.

| Run, in their order | Claim p50 / p99, ms | Late updates; refusals | Notes |
|---|---|---|---|
| 36 servers, 340,000 sockets | 94 / 6,619 | 326,461; 34 | The p99 was 45,613 before the change of the dials. Worst push 47 s |
| 12 servers, Go | 94 / 367 | 0; 0 | One server lost 2 to 3 cores, one generator 4, and the oracle's machine up to 2 of 4 |
| The same with 3b205368, as a control | 78 / 473 | 0; 0 | Generator lag p99 122 ms |
| 12 servers, Go | 94 / 385 | 0; 217 | |
| 12 servers, TypeScript | 83 / 412 | 187 in the warm-up; 2,308 | |

The fifth pass had 40 to 43 / 198 to 260 ms. The control has nearly that pass's code, and was as slow as the final commit, so I attribute the difference to the hosts. It is one run, and its median is 16 ms lower, which I did not explain.
The means of the first run on 12 servers, from one server and three stores:

| Step | Mean, ms |
|---|---|
| Round trip of a server | 10 |
| A mutation in the server's queue | 17 |
| Timestamp | 20 to 28 |
| Replication | 4 to 11 |
| Commit, as the server sees it | 52 |
| A server fetches a value | 20 |

**340,000 sockets.** A stall no longer sustains itself on most links. Ten generators had a burst of dials, of at most 2,500 a second over 5 s, and then sent up to 100,000 segments a second instead of 60,000 while their clients resumed. Most were back to normal
within 10 to 25 s. Two that lost 3 to 4 cores throughout never were. A client whose machine lacks CPU still leaves healthy servers, and its resubscriptions add to that lack.

**A zone with its servers** was the first run of that fault at this size, and the worst result. The run's earlier faults had ended 13 s before. Resumes took up to 12 s, pushes 14.8 s and answers 57 s, with 338,000 refusals in the whole run.
Seven of the eight other servers sent 97,000 to 123,000 segments a second in their busiest 5 s, and the one that I examined used 5 to 6.2 cores, the tunnel's included. The four servers got few clients back in the 15 s after the fault, since a client tries its first server only every 10 to 70 s.
I did not separate the tunnel's part from the servers'. The figures for a zone of storage nodes alone, 0.8 and 1.4 s, are those of the fifth pass.

The first fault of that run was meant for the oracle, which had moved to another node by then. The oracle was killed in a run of its own.

**Next.** These machines cannot decide the bounds of 150 and 200 ms: the generators alone lag by 39 to 73 ms at p99 on 12 servers. It takes machines with dedicated cores and a kernel's network.
