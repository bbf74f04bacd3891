# Actions and variables

## Problem

An app that was built on the previous release needed an outbox table, leases and a Node.js service of 75 lines to send a text message. Nine tasks on three workers took 39
lease mutations, and the service needed either public functions or the admin token. A webhook and a secret had no place at all.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Guarantee of a scheduled action | At least once, with a stable id | At most once, as in Convex: a server that dies between the dequeue and the request loses the message, and no app can repair that. Repeats are removable with an idempotency key |
| Stored form of a lease | The job moves to the end of its lease in the same queue. Expiry, takeover and `job list` needed no new code | A lease for each server, which would save the renewals, but needs a second queue and a scan of the owners |
| Renewals | The lease doubles from 10 s to 60 s | A fixed 10 s, which is 1,000 commits a second for 5,000 waiting actions, against about 200 |
| An expired lease | No failed attempt, but a count of its own. From the second in a row the job waits for a random time, which separates it from the other jobs of its server; the fifth fails it | Counting it as an attempt: with `maxAttempts: 1` the action might never start. No limit, as at first: a Go action that ends its process was repeated forever |
| Routes under `--require-identity` | Refused without a token, unless the route declares `allowAnonymous` | All routes public, as at first: an operator who set the flag still exposed every route. A flag with paths: only the app knows which handlers check a signature |
| Idempotency keys | A key of its own, in the mutation's transaction, under a period of 7 days | A request id derived from the key. Request records expire by the time in the id, and the id of a webhook's event has none |
| Transport of a client's call | HTTP, with a request record before the start | The WebSocket: a move or a drain would lose the answer of every long action. Plain HTTP: browsers and proxies repeat a POST on a broken connection. The record costs one commit |
| Routes | Functions named `http:POST /path` | A table in the catalog. As functions they get the deploy's comparison and the check against both languages for nothing |
| `process.env` | The bundler replaces the expression | A global `process`: libraries test `typeof process`, and would take their path for Node.js. Defining `process.env` also removes the bundler's default of `NODE_ENV`, which had to be restored. Handlers [later got a `process`](bugs/guarded-read-missed-variable.md) |
| Redaction | All values that the process has seen | The values that a run has read: an action passes a secret to a mutation, which logs it |
| Metadata addresses | Refused in the dialer, after resolution | A check of the URL, which a name or a redirect evades. Refusing all private networks, where the app's own services and every mock are |

## A waiting action

A VM for actions has the same main runtime and a second module, and a pool of its own, so the VMs of queries gained only one lazy global and two host functions. Three things would have
grown with the number of waiting actions:

- The watchdog samples each run ten times a second. A waiting run now stops its timer, and the limit of 5 s applies between two waits.
- The snapshot is half of a VM. A run drops it after 2 s, and its VM is then not reused.
- Each finished job leaves a tombstone 10 s ahead in the queue. Every scan for due jobs would have passed 10 s of them, so a scan now ends 1 s ahead unless that range was empty.

Jobs without capacity first used the list of deferred jobs, which is retried once a second. With room for five actions, 120 jobs took 20 s. A backlog for each function, checked every
20 ms, takes under 2 s.

## Measurements

Single runs of `readset-bench actions` on 4 cores of a busy machine, which three storage nodes, the servers, the mock service and the load generator shared. None is from a quiet machine.

| `faults` | Claims | Requests to the service | Accepted more than once | Violations |
|---|---|---|---|---|
| TypeScript | 10,000, and 999 that threw | 10,619 | 73 | 0 |
| Go | The same | 10,586 | 43 | 0 |

| TypeScript, one server | First version | With both changes below, two runs |
|---|---|---|
| Called actions a second | 1,108 | 2,044 and 1,745; Go 3,834 |
| Scheduled actions a second | 295 | 1,177 and 971; Go 1,709 |
| Delivery p99: steady, while 5,000 actions start, while they wait | 22, 50, 35 ms | 33, 80, 61 ms and 26, 83, 36 ms |
| Resident memory: steady, at most | 613, 4,661 MiB | 623, 3,846 MiB and 584, 3,546 MiB |

- A new VM takes 3.6 ms, and a short action under 1 ms. In one queue for processors, each new run went before the runs whose answers had arrived, so no VM was free and each run
  created one. Started runs now go first, and at most 256 jobs are starting.
- The snapshots that waiting runs had dropped stayed in the Go heap until a collection. They are now mapped.

The p99 is within twice its steady value while the actions wait, but 2.3 to 3.2 times while they start, since the VMs take a core for 14 s. Copying one VM's heap into the next would save
that, but the heap holds absolute addresses.

The change that added actions made the snapshot of a query's VM 3.4 KiB larger, from 299.4 KiB. `BenchmarkDispatch` and `BenchmarkRuntime/empty` did not change beyond their noise of about 10%.

### On an idle machine

The misses above came from the busy cores. With 8 cores of a machine that ran only benchmarks, and no change to the code, three runs each:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| TypeScript, called and scheduled a second | 3,740; 2,558 | 4,034; 2,601 | 3,931; 2,440 |
| Go | No report | 7,178; 3,516 | 6,292; 3,668 |
| Delivery p99 in ms: steady, starting, waiting | 21, 34, 19 | 23, 28, 43 | 21, 21, 17 |

The error of the Go run was not kept, and four more runs did not repeat it. A later run on a noisier host, after other changes, gave 2,889 and 2,183 in TypeScript, and 4,244 and 2,884 in Go.
With the limit on expired leases, `faults` again had no violation in either language.

## Tests of an app

| Question | Chosen | Rejected |
|---|---|---|
| Storage | The store in memory of the unit tests, under the whole server | A storage node in the process: it syncs its log, and its oracle and the server share the process's clock, so two Go tests could not have different times |
| Clock | It stands still | An offset from the real clock: `advanceTime(59_999)` would then sometimes run a job of 60 s |
| Jobs | They run only inside `advanceTime`, one at a time | The runner in the background: a test could not assert that a job has not run, and would have to poll for one that has |

The first version scanned the queue for each job, past the tombstones of all earlier jobs: an endless chain took 11 s to reach its limit. It now takes all jobs of one due time at once.
