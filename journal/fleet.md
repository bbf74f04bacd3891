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
