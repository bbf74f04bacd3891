# The re-runs of a herd starved under continuous writes

**Found by** an independent test of the fixes to [herds](herd-passes-accumulate.md), as a lead.

**Symptom.** While writes continued, results of a herd were 3 to 12 s late, on a server that re-ran all of them in about 1 s after a single write. They were marked stale.

| Cause | Fix | Test |
|---|---|---|
| The second key of a commit marks only the queries that did not read its first. Each such remainder was a new herd or a prompt commit, without debt, and ran ahead of the rest | The herd is chosen by all readers of the key | `TestCommitsToSeveralHotRowsFormOneHerd` |
| Each commit has a share of its own, so many small ones were always due, and a herd in debt never was | A flow that would be over 1 s late comes first on half of the processors | `TestSmallCommitsDoNotStarveAHerd`, `TestLateFlowKeepsHalfOfTheProcessorsBesideJobsThatAreDue` |
| Only the first flow of the heap could take idle processors, and only if it was late itself | Any herd may while one is late | `TestSmallHerdsDoNotStarveALargeOne`, `TestLateFlowBehindAnotherLeavesNoProcessorIdle` |
| Under repeated writes a caller's backlog never emptied, so cheap callers rose to the last level | Its use counts from 0 after each pass over its backlog | `TestCheapCallersOfAHerdKeepTheirLevelUnderRepeatedWrites` |
| A run whose frontiers lacked the last two writes fell back to the first write of its pass | It tries the recent stamp in between | `TestHerdReadsARecentSnapshotBehindALaggingFrontier` |

One server on two cores of its own, with 1,500 TypeScript queries in the herd, and writes for 12 s through another server. One run each, on a shared machine, in ms:

| Load | Longest delay before | After | Bystander p99 before | After |
|---|---|---|---|---|
| Each query reads 6 of 8 rows; 100 commits/s write 1 to 3 | 7,058 | 760 | 693 | 53 |
| 250 commits/s to rows with 40 readers, and every 21st to the herd's | 3,101 | 1,158 | 73 | 163 |
| 100 commits/s to rows with 300 readers, and every 21st to the herd's | 2,868 | 1,321 | 5 | 102 |
| One row, 100 commits/s, 10 queries per caller | 794 | 792 | 25 | 29 |

With runs that cost three times as much, which overloads that server, the first three loads had 12 s before, the length of the run, and 3.1, 6.0 and 5.6 s after.

`hot --preload 1 --scale 0.01 --subscribers 16000 --herd-sockets 2000 --subscription-servers 1 --results personalized` on four cores, one run each: the last delivery of `repeated` took 3.2 s before
and 1.5 s after, with a bystander p99 of 211 and 177 ms. That of `single` took 1.6 s in both.

**Cost.** Other commits wait longer beside a late herd: in that overload, the second load's bystander p99 rose from 0.6 to 1.3 s. The pool scans the flows of commits every 5 ms while jobs wait.

**Open.** With callers that each have 200 ms of re-runs for one write, the third load still has a delay of 3.1 s in virtual time, and had 4.8 s: `TestKnownIssueHerdOfCostlyCallersIsLateBesideOtherHotRows`.
The cause is inferred: such re-runs wait in several levels in turn, and each level is late only by its own queue.

**Later.** The [fair queue](../fair-queue.md) has no levels, and that test passes as `TestHerdOfCostlyCallersIsInTimeBesideOtherHotRows`.
