# A subscription without a first result

## Problem

One run at scale 1 ended because a subscription had no first result within a minute. Servers were refusing subscriptions, the data had just
been loaded, and two storage nodes had just joined. In another, 3 of 36 servers stayed overloaded (`fleet.md`).

A defect with both symptoms was reproduced on one machine, and fixed: **a server whose link was congested once did not catch up while writes
continued.** That it caused those two runs is likely, but not proven. They were not repeated.

## Wrong guess: a lost wake-up when nodes join

| Suspect | Check | Result |
|---|---|---|
| A leader moves to a node that the server does not know; an idle region is never confirmed | New scenario `subscriptions-during-growth`: two nodes join, regions move and faults overlap, with no commit to wake anything. 600 seeds | Every subscription got a result, at most 710 ms after the faults ended. With a server that ignores new nodes, 8 of 8 seeds fail |
| The same with real processes | 80,000 subscriptions on 4 cores, while 5 nodes became 7. One run | Done in 12 s |
| The Go client's retry delay | Read | One delay is about 5 s at most, so a minute needs a dozen refusals in a row. But the client stays with the server that refuses it |
| Gateway flushes, suspended causes, parked and probing queries, regrouping | Read | No lost wake-up found |
| Single-flight fills | Read | A waiter reads for itself after 250 ms |
| Background resets | Read for order, and for a frontier that is never released | No defect found. A reset waits for a fresh stamp, which queues behind the feed |

## Reproduction

Five storage nodes and three servers ran in a network namespace. An HTB class with a queue of 100 kB limited the packets from storage to one
server. The load was `readset-bench dispatch --urls ... --scale 0.01 --preload 1 --sockets 2000 --duration 60s --warmup 3s`, under which a server
receives 2.4 Mbit/s. The limit was 1.3 Mbit/s for 10 s, and then **4.5 Mbit/s** for the other 47 s. The link stayed full to the end:

1. Congestion stalls a connection for 300 ms, and the mesh moves to a relay. Frames are reordered or lost.
2. A gap restarted the stream, and every region of that node then fetched its commits above the server's frontier. That is the whole lag again,
   up to 10 s of the feed, behind frames that hold the same commits.
3. A catch-up without a reply was repeated after 100 to 800 ms, and each copy was answered. A reset carried the whole history too.
4. The next restart discarded the replies that were still queued.

`fleet.md`, section 6, had slowed steps 2 and 3 with timers. No timer tells a queued reply from a lost one.

## Options

| Option | Verdict |
|---|---|
| Wait longer at a gap | Rejected by argument: after a real loss the wait adds to the push deadline |
| Resets without commits, alone | By argument, the lag then stays near the 10 s of history. Kept as one part |
| Resend everything after a gap | Rejected by argument: each change of path repeats a whole window |
| Acknowledgments, a window, and resending at most 16 missing frames per request | Chosen (`storage/feed/follower.go`) |

The window is one second of frames, since a size in bytes suits only one link speed. Only frames with writes count, so an idle feed sends nothing
more; a busy one gets up to four acknowledgments a second. A node repeats a catch-up reply only after a later frame is acknowledged. The parts were not
measured separately.

Old and new ran side by side on two cores each, three times. No result was wrong.

| | Before | After |
|---|---|---|
| Frontier lag 45 s after the limit rose | 53, 50, 30 s | 0.0, 0.1, 0.1 s |
| Until the lag was under 1 s, sampled every 3 s | never | 5, 5, 12 s |
| Slowest first result | 64, 65, 59 s | 16, 15, 14 s |
| Stream restarts | 77, 127, 130 | 0, 0, 0 |
| Resets | 136, 112, 57 | 0, 1, 1 |
| Refused mutations | 98,057, 76,384, 147,069 | 3,444, 3,216, 1,781 |

Loading scale 0.02 through a link of 20 Mbit/s, one run each: before, it was stopped after 150 s, with a lag of 88 s and 176 restarts. After, it took 83 s
with a lag of at most 22 s, and all subscriptions then opened while two nodes joined.

The scenario `congested-feed` failed 39 of 40 seeds before, and none of 160 after. Its first version also failed 2 of 40 after: it fixed the link's rate
at the start, and the feed then grew beyond that. The rate now follows what another server receives.

## The first reset

`batching.md` lists a run whose first reset was unexplained. A reset needs no gap. Each split, change of membership or change of leader announces the
region again, and the server then asks for the commits above its frontier. If that is older than the replica's history, the region is reset. The two runs
above with one reset and no restart fit this. The history is at most 10 s, and shorter in two cases:

- A replica has none from before its snapshot.
- Above 128 MiB on a node, each region with any history is cut to an equal share, which shortens the busiest ones most.

So a lagging server and one split or move suffice. Which of these happened in that run is not known.

## Open

- A server that lags keeps its clients, although others are current. In one run before the change, at scale 0.02,
  the server lost its clients during the congestion, and claim-to-board p99 was 5.6 s. In one run after it the server kept them, and the p99 was 27.5 s.
- A link that is slower than the feed for good still cannot keep up. Only filtering the feed would help.
- The catch-ups after an initial frame are all sent at once, outside the window.

## Frames without writes

Seed 229 of `congested-feed` still failed, in a run of 3,000 seeds. A node that led no busy region sent 400 empty frames a second, which the
window did not count. Behind one lost frame they overflowed the server's buffer, which dropped the oldest. From then on every frame
was sent twice, and applied at 16 per round trip. The window now also holds at most as many frames as that buffer, and the buffer keeps no copies.

Seed 141 then failed, one of 400, and passed when replayed. The queue of mutations takes its size from `GOMAXPROCS`, which a long run set to 1 and
the printed replay command did not. A replay now sets it too. The failure was the scenario's: its link followed the last second's feed. Mutators
that waited for the lagging server cut that feed to under a tenth, so the link shrank with a backlog still in it. After the congestion, the
link now follows the peak of the feed, and never shrinks.
