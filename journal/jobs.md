# Failed, long and recurring jobs

[schema-changes.md](schema-changes.md#scheduled-mutations) has how a job runs once, and on which server.

## Problem

A job was deleted when it threw, timed out three times, or no longer matched the code. A deploy that added a required argument dropped 20 of
20. Of 128 jobs of 0.8 s on 4 cores, 4 committed and 122 had been deleted after 70 s. An app that scheduled its own next run lost the whole
series at the first failure.

## Stored form

A job's id is its key, which starts with its due time, and `cancel` must find it after a retry has changed that time.

| Option | |
|---|---|
| Leave a failed job at its key | Every scan of the queue would pass all failed jobs, and a backoff would live in one server's memory |
| A record by id and a queue entry for every job | Two keys for the common job that commits at once, and a migration |
| A pending job as before; a record and a marker from its first failure (chosen) | Old jobs are valid as they are. Failed jobs have markers of their own, so counting them reads no arguments |

The failure is written by a second transaction that moves the job off its key. It counts once however many servers made the attempt, and it
works when the first transaction's snapshot is void.

## Long jobs

The first guess was that [not charging waits for a CPU](running-time.md) would be enough. It is not: 128 jobs that share the processors all
finish at the very end, long after their transactions' 10 s, and every other goroutine waits behind them. So a job now passes a gate to compute,
earliest due first, and leaves it for each read. A transaction whose time went into computing or the gate is repeated with a longer timeout.

128 TypeScript jobs of 0.8 s on `cluster up` with one server and three storage nodes, all on 4 cores; one run each. A client ran a point query
meanwhile.

| | Committed | Time | The client's median / maximum |
|---|---|---|---|
| Before | 4, and 122 deleted | stopped at 70 s | 3 ms / 2.8 s |
| New clock and longer timeouts, no gate | 1 | stopped at 102 s | 1.5 s / 3.0 s |
| A gate of 4 | 128 | 27 s | 31 / 78 ms |
| A gate of 3 (chosen) | 128 | 39 s | 2 / 12 ms |

The last two differ only in `getGateCapacity`. Clients' latency is the product's headline, so they keep a processor. With 20,000 cached reads in
each job, which make it 1.1 s, the burst took 63 s against a floor of 48. The same burst of Go jobs took 46 s. A backlog of 20,000 empty jobs took
5.4 to 6.3 s, against 5.5 to 5.9 s before, in three alternated runs; the 128 concurrent commits bound both.

At first a job lost its slot in the gate when its transaction timed out. A burst's deadlines fall together, so slots cascaded through waiters that
were about to expire, and a test saw 12 jobs computing at once. Now only the wait expires. A slot is revoked at twice the timeout, for a Go
function that never returns.

The gate was later replaced by the [fair queue](fair-queue.md), which deleted its 142 lines. The gate had let jobs compute beside the queue's workers, so a busy server had nearly twice as many
computing goroutines as processors. Now one slow function gets half of the processors, and all together one more, so a burst of one function takes up to twice as long. A Go function that never
returns keeps its processor, as it does in a client's mutation.

One cost remains: a standby server takes over when the oldest due job stays in place for a second, so in such a burst it repeats some of the work.

## Recurring jobs

| Question | Rejected | Chosen |
|---|---|---|
| Where they are defined | A call in a mutation, which someone must remember to make and to undo | The app's code. Each server compares it with the stored jobs after a deploy |
| How an occurrence runs | A trigger that schedules an ordinary job: during an outage of one region those pile up, and each costs two commits | The run itself moves the job to its next time |
| A failed run | Only its error on the recurring job, where the next success would hide it; a failed job per run, which is 86,400 a day at worst | One ordinary job per recurring job and arguments |

`robfig/cron` skipped a daily 02:30 on the day that clocks advance. Its fork `netresearch/go-cron` runs it at 03:30, but joins the two day
fields with "and" unless told otherwise. Both give 01:30 twice on the day that clocks go back, so `GetNextTime` drops the second.

## Faults

12,000 jobs that throw, on two servers, while five processes were killed and restarted in turn: all ended as failed with exactly five failures and
their own arguments. Listing them took 0.17 s. After a repair and one `cancel`, `job retry --failed` took 4.2 s, and with three more kills each of the
11,999 committed once.
