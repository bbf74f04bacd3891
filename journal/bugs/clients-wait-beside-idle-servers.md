# Clients waited for 30 s on one server while others were idle

**Found by** two [runs on the fleet](../where-the-time-goes.md#faults). Refused mutations were answered after 35 s. A slow server that had shed its clients looked healthy, took those of a failed one, and gave first results after up to 31 s.

**Causes.**

- A retry delay is up to 30 s. The refused calls wait in their clients, so the server soon has no backlog, and asks nobody to move.
- The TypeScript client kept that delay for its mutations after it had moved.
- A server with a backlog of first runs moved a random tenth of its remaining clients a second, and none below 16.

**Fix.** A client counts as waiting if its next retry is over 2 s away, or if it has had no first result for 2 s while admission is 500 ms late. A server asks those clients to move, up to a quarter of its clients a second.
It needs leases that are newer than the wait, in which half of the others have no waiting clients and no overload. The TypeScript client ends its delay at a `hello` with room.

| Model: 65 of 130 clients fail over to a server that resumes | 0.25 a second | 1.2 a second | At full speed |
|---|---|---|---|
| Last first result before, with the others at 0.5 and 0.9 | Over 60 s | 22; 23 s | 2.2; 5.3 s |
| With a quarter of the remaining clients a second | 14; 14 s | 9.9; 10 s | 2.2; 4.7 s |
| With a quarter of the clients at the start (chosen) | 7.2; 9.4 s | 6.8; 7.6 s | 2.2; 4.7 s |

The first version also counted the delay of `rate_limited`. An independent test showed that one such reply made a healthy server avoided for the limit's period. Only `overloaded` counts now.

**Wrong guess:** that a lack of processors reproduces it. Such a server is late in the model, and has shed its clients after 5 to 8 s without any change.

| Not built | Why |
|---|---|
| A refused client looks for another server by itself | It cannot see a common overload, so all clients would dial all servers |
| Counting retry delays as admission delay | The server would shed bystanders, and refuse the clients of late servers, for 30 s after one burst |
| Avoiding a slow server for longer | An idle server cannot show whether it is still slow, and a failover takes the first answer if no better one follows |

**Cost.** A caller whose backlog overloads each server in turn moves among them. In a common overload on 3 cores, with 3,400 clients, none moved before or after, in two alternating pairs of runs. The change has not run on the fleet.

A second check ran `readset-bench overload --scale 0.01 --factors 2,5 --duration 15s` with four servers on one core of a busy machine, alternating with fde08328. No client reconnected in any of its 24 loads.

| Goodput a second, three runs each | Go, 2x | Go, 5x | TypeScript, 2x | TypeScript, 5x |
|---|---|---|---|---|
| fde08328 | 2,805 to 3,444 | 2,636 to 3,209 | 1,709 to 2,128 | 1,200 to 1,705 |
| With this change, and all others since | 2,503 to 3,593 | 2,515 to 2,676 | 1,275 to 2,179 | 1,329 to 1,610 |

**Tests.** `waiting_test.go` in `gateway` and `membership`, and `overload.test.ts`.
