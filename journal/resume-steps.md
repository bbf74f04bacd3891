# The serial steps of a mass resume

## Problem

On separate machines, a server ran 5,000 to 8,000 first runs a second for the clients of a failed server, with 2 of its 8 cores idle. Temporary counters, read every 100 ms, traced the phases.
These are the medians of three runs at 135b38f5 with 34,000 clients, 20 cores for the cluster and 12 for the generator, in seconds after the fault:

| Half / 90% / 99% | Accepted | Subscription read | Joined | Result | Idle cores of the cluster |
|---|---|---|---|---|---|
| `isolate-server`, 8,600 clients | 0.9 / 1.1 / 1.1 | 1.2 / 1.5 / 1.5 | 1.4 / 1.7 / 1.9 | 1.5 / 1.8 / 2.0 | 1.8 |
| `kill-server`, 11,800 clients | 0.8 / 1.1 / later returns | 1.0 / 1.5 / 1.7 | 1.2 / 1.9 / 2.0 | 1.3 / 1.9 / 2.0 | 1.9 |
| `isolate-zone`, one run with 19,700 clients | 1.5 / 2.6 / 4.0 | 1.9 / 2.9 / 3.1 | 2.8 / 4.3 / 4.8 | 3.0 / 4.4 / 4.8 | 2.3 |

In that zone's run one server got 91,000 subscriptions. Its task that joins subscriptions was busy for 97% of the time, and its loader for 88%. A join needs 2 µs of CPU and took about 30. Both tasks took
the pool's mutex for each job, and each wait for a mutex also costs a wait for a processor. The stages `join`, `load`, `install` and `first_result` now show these phases.

## Changes

| Change | Gain by itself |
|---|---|
| Joins take the scheduler's mutex once for 256 subscriptions | Little: the task was then busy for 48 to 67% of a server's resume, against 48 to 83%. I had blamed the wrong mutex |
| Joins and the loader add their jobs to the pool together. The loader packs rows before it takes the cache's mutex, once for 256 results | On 7 busy cores, a join took 8.4, 10.5 and 7.6 µs instead of 12.5, 14.9 and 12.0. The loader was no faster |
| One job sends loads, and another installs the answers | With the row above, the installing job takes 8.5 to 9.0 µs for a subscription, where the one job took 15.5 to 24.9 |
| The response of the handshake leaves with the hello | One write, packet and read less for each dial. Its time was not measured |
| The Go client parses its hello and its token once | In the generator's profile, the second parse of each took 26 and 15 of about 440 µs for a client |
| Failed: a late resume waits up to a tick for the others of its connection | 4.0 and 4.2 writes for six subscriptions instead of 4.9, and no measurable time. Reverted; 22205fc8 has it |

`resume --scale 0.05` moved 99,000 subscriptions to one cold server with 8 quiet cores, alternately without and with all of these but the client's:

| | Without | With |
|---|---|---|
| The joining task's time for a subscription, µs | 37.5, 35.0, 26.8 | 6.7, 7.6, 6.9 |
| Resume p50, s | 2.5, 2.4, 1.9 | 1.5, 1.6, 1.8 |
| Resume p99, s | 4.0, 3.8, 2.9 | 2.9, 3.1, 3.4 |
| The server's CPU for a subscription, µs | 181, 185, 147 | 148, 160, 176 |

**The cost of a subscription did not fall,** and that server was then bound by its cores. With shared sockets on 4 cores it was 66, 67 and 68 µs at 135b38f5, and 74, 79 and 60 µs afterwards.
No part of the handshake, the token or the decoding is above 3% of the profile.

## The failures at 34,000 clients

The command of docs/guarantees.md, alternately on 32 EPYC cores. The later commit, 62190c1e, also has the changes to the clients' dials and to heartbeats, which removed a quarter to a third of the dials after a kill; their gains were not run apart.
Cells are the worst push in seconds. Every violation was a late update.

| | 135b38f5, shared cores | 62190c1e | 135b38f5, generator apart | 62190c1e |
|---|---|---|---|---|
| `pause-server` | **2.14**, 1.66, 1.80 | 1.47, 1.47, 1.56 | 1.69, 1.69, 1.81 | 1.49, 1.68, 1.57 |
| `isolate-server` | **2.80, 2.25, 2.23** | 1.94, 1.91, 1.84 | **2.62, 2.29, 2.31** | 1.86, 1.95, 1.92 |
| `kill-server` | **2.73, 2.70, 2.19** | 1.47, 1.65, 1.28 | **2.41, 2.39, 2.29** | 1.53, 1.77, 1.60 |
| `isolate-zone` | **6.42, 4.41**, 0.75 | **4.55, 4.42, 3.59** | **3.46, 4.80, 4.30** | **2.27, 4.65, 3.39** |
| Its clients, thousands | 19.9, 15.8, 4.1 | 27.8, 27.6, 19.1 | 14.6, 20.6, 17.6 | 16.7, 27.7, 18.9 |
| Its slowest answer | **3.37**, 2.35, 0.86 | **3.56, 3.20**, 2.64 | 2.29, **3.02**, 2.59 | 2.02, **3.28**, 2.57 |

The zone holds two of the four servers, and whichever clients the earlier faults have left there. The slowest answer of the other faults at 62190c1e took 1.80 s.

## What stands in the way

- **A zone.** Its last clients leave after 1.8 to 2.8 s, and the resumes then fill the cores. `TestKnownIssueMassResumeMissesItsDeadline` shows the second part.
- **The fleet gained nothing measurable.** At 0c542632, on busier hosts, a kill took 3.5 s, a pause 4.9 s and a zone 26.8 s. Two servers that were examined ran 4,000 to 5,600 first runs a second for 10 s after the zone's fault.
  A `load` took 12 to 18 ms and an `install` 10 to 46. Their processes got about 4.2 of 8 cores, of which the steady load, now half as large again, needed 3.4 to 4: mutations still queued for a second after the last resume.
  The hosts took about one core, and 1.5 were idle while threads waited to be woken. The resumes that took longer than those 10 s were not traced.
- In those two profiles, registration is 8% and the sweeps of pending queries 4%. The largest waits are for the mutex of the storage client, and then for the cache's while the feed holds it.
- A later profile of `resume --scale 0.01` on three cores, with 94 samples, had a third of the CPU in system calls, 29% in the handshakes, 14% in functions and 3% in registration. It showed no step that a small change removes.
- Registration is now the longest serial step: 10 µs for a subscription, or about 40,000 queries a second.
