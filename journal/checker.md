# Checking a real cluster from outside

## Problem

The promises are about what clients observe, at 50,000 pushes a second and for half an hour at a time. The checker must
not share the server's mistakes, must not slow the run that it measures, and must be able to fail.

## Design

**Replay instead of search.** A general linearizability checker searches for a serial order, which is exponential in the
concurrency. Every acknowledged mutation here names its position, the commit timestamp. So the checker sorts by it,
replays on a model, and separately requires that this order agrees with real time. The cost is that every mutation needs a
definite outcome: clients retry with the same request id until they have one, and one that stays unknown is a violation.

**Record now, check afterwards.** A push is 24 bytes: label, time and a digest of the value. Checking online would bound
memory, but it takes CPU from the cluster on the same machine, and cannot judge a label before all commits below it are
acknowledged. The digest ignores spelling and member order, so the Go app, the TypeScript app and the model agree without a
canonical encoder.

**Districts are independent.** No query or mutation crosses districts, and the hub is one more district. Each worker process
checks its own districts, and the workers exchange only the hub's mutations and a staircase of acknowledgment times.

**Replies expose state.** `setStatus` returns a counter, `completeStop` the stop it moved, `postLoad` the truck it released.
With replies of `null`, a mutation that ran twice would be invisible.

**Read everything back.** A route view shows only the newest checkpoint, so one that is lost after its successor arrived
would go unnoticed. The final audit reads each truck's whole history.

## Does it fail?

The unit tests alter a correct history in thirteen ways. Beyond that, the real server was broken on purpose and run at
scale 0.01, once each:

| Breakage | Run | Violations |
|---|---|---|
| One commit in 997 matches no query | `dispatch`, 15 s | 13 missed updates, 19 late updates, 4 wrong results |
| A mutation's range reads are not validated | `chaos`, one server kill | 63 wrong replies, 7 wrong results |
| A retry does not find its request record | `chaos`, two server kills | 46 wrong replies, 400 wrong results, 57 missed and 36 late updates |
| A changed row keeps its old index entry | `dispatch`, 5 s | 5,356 wrong results, 1 wrong reply |
| The first label is not a fresh timestamp | `dispatch`, 10 s | 656 stale first labels, 28 wrong results |
| A re-run that reads new claims keeps all its subscribers | `dispatch`, 5 s | **none** |

The last is a gap of this workload, whose queries read the same claims in every run. The simulation covers it.

Most dropped invalidations show up only as *late*, since the next commit on the same query repairs them. That is why a push
delay above 2 s counts as a violation in a steady run, and not merely as a bad percentile.

## Runs that end with unanswered mutations

Overloaded runs with a short `--settle-timeout` reported wrong results. The recording of answers stops at that timeout, while the
clients keep retrying, so later commits were in the results but not in the model. To verify this, a modified worker kept the late
answers aside and checked the same pushes twice (`dispatch --scale 0.02 --sample 1 --duration 10s --settle-timeout 2s`):

| `--rate-factor` | Results | Unanswered | Wrong results without the late answers | With them |
|---|---|---|---|---|
| 12 | 993,952 | 82,639 | 602,116 | 0 |
| 16 | 1,400,688 | 120,634 | 922,273 | 0 |

No reply was wrong either. The second run then showed 6,227 missed updates, as is expected when answers are recorded for longer
than pushes.

A mutation commits no earlier than the newest timestamp that was acknowledged before it was sent. Below the least such timestamp
of a district's unanswered mutations the model is exact, and a disagreement is still a wrong result. From there on it is counted
as unverifiable. Either way the run fails.

That left an overloaded run without a verdict. The generator now ends all retries, which ends the overload, and repeats each mutation in doubt under
its request id, 128 at a time. The others were refused on every attempt, and the audit verifies that they had no effect. Two runs of `a97cea8` at 5 and 12 times
its capacity then had no violation among 1,654,851 results. Waiting longer instead would not end: a backlog that is being retried can sustain the overload.

## Wrong guesses

- **The status said "fully replicated", so the next fault could start.** The status is up to a second old. Right after a
  restart on an old disk it still showed the old store as healthy, the next fault erased a second disk, and a region lost its
  majority for good. The database was right to stall. Full replication must now hold for 3 s.
- **A mutation belongs to the fault during which it was scheduled.** One scheduled just before a fault was charged to the
  previous one: a server kill showed a 9.6 s outage that belonged to the kill of all processes after it. With windows that
  open 1 s before the injection, the same fault showed 0.3 s.
- **Five seconds is long enough for any fault.** With a paused server, clients simply outwaited it, so the resume bound was
  met with no sample at all. They would have noticed the silence only after 12.5 s. A server's fault now lasts twice the
  bound. The heartbeat was shortened as a result, and a server that reaches no storage node now drains its clients.
- **Time bounds can be checked on a shared machine.** At a load average above 200, an oracle failover that takes 0.5 s
  showed as a 40 s outage. No result was wrong. Each fault's row now has the generator's own lag, which reveals such a run.
