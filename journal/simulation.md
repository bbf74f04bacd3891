# Deterministic simulation

## Problem

The promises are about interleavings of crashes, elections, splits and late messages. A chaos run with
real processes explores few of them per second and cannot replay one.

## Options

| Option | Result |
|---|---|
| `testing/synctest` with ordinary goroutines | Not built. It does not seed the scheduler or `select`, and goroutines cannot be killed. |
| Protocol logic as pure event handlers | Not built. The client, cache and mutation code are naturally sequential, and would all become callbacks. |
| Tasks as `iter.Pull` coroutines behind `host.Host` | Chosen. Production code keeps its blocking style. One driver pops events from a heap; a task resumes after a seeded delay. |

Raft's own randomness does not matter, because replicas campaign by host timers and never by Raft's ticks.

A killed process's coroutines are never resumed. Unwinding them would run deferred unlocks of mutexes that
a blocked task has released, which is fatal in Go. Their stacks leak, so each seed gets a process. That also
contains fatal errors, lets a timeout dump the stacks of a busy loop, and makes the replay test cross processes.

The first 1,000 seeds took 1,300 CPU seconds for about 12,000 virtual seconds, on a shared 32-core machine.
The profile is flat: the node loop takes 45%, writes to the memory engine 19% (partly inside it), and checking 5%.

## The reference

The checker re-executes functions on a model, in commit order. Searching for a linearization was not
needed, since every acknowledgement names its timestamp. Clients retry each request until its outcome is
known, so the model has no unknowns. One comparison then covers lost writes, double effects, write skew,
phantoms, feed events and pushes.

## What the breakages taught

A first long run without a wrong answer proved little. With 150 seeds per deliberate bug, three of the first
22 were missed, and a fourth was missed by 60 aimed seeds. Each showed a hole in the tests:

| Missed bug | Why | Change | Caught at |
|---|---|---|---|
| Oracle without quorum confirmation | An isolated leader notices its peers' silence just as they elect a successor. Only a paused one does not. | `deposed-oracle` pauses it, and lets one server hear nothing else | seed 2 |
| Outcome collected early | The scenario dropped recovery messages, but the leader had a local replica of the other region and needed none. Two more scenarios were ineffective for that reason. | Leaders on disjoint stores; `held-lock` asserts that it holds a lock | seed 1 |
| Read set registered after the check | Under steady writes, the next commit re-runs the query and hides the missed one. | Subscribers ask for a new label just after a push, which exposes a stale result at once | seed 4 |
| Split without a hold | The leader nearly always applies its split first. | `split-with-lagging-leader` stalls its disk | seed 4 |

The last scenario found a real bug in its first 40 seeds (simulation-findings.md).

A coverage profile of 192 runs showed that the scheduler's paths for more than 64 subscribers, its refusals
and its expensive pool never ran. Functions now take virtual time, and there are scenarios with 1,000 subscribers.

One scenario was wrong. `frozen-follower` bounded push delays at 250 ms, and failed at 339 ms; the trace showed
recoveries of commits that clients had abandoned after 20 ms. It now has no such timeouts, and a bound of 200 ms.

## Long run

Seeds 10,001 to 20,000 at commit 42845af all passed: 117,428 virtual seconds, 5.3 million commits and 9.3 million
checked pushes, in 27 minutes with 9 workers on a loaded 32-core machine. In its 2,546 runs of `minority-faults`,
the worst push delay was 877 ms and the worst mutation delay 1,186 ms, in virtual time.

## Breakages of the intent feed

Of the first 48 patches for the new commit path, the existing scenarios missed 11, and four more needed over 100 seeds. Random faults seldom leave a leader
that believes in its quorum, and a retry hides a wrong abort from clients. The scenarios `stale-leader-*` and the check of one outcome catch most of
them on the first seed. Eight more patches survived 20 seeds of the scenario chosen for them, and got scripts: late fills and values, a lock in a gap, validation from the disk, and
power loss during a checkpoint. `reader-in-doubt` had ended before the wrong abort was committed.

Four of the new scripts at first failed on every seed, patch or not, and so "caught" their patches. The runner therefore repeats the failing
run without the patch. It also tests several patches at once, each only in its named scenario: 81 take 16 minutes of CPU time.
