# The goodput of a hot row collapsed under 1,200 writers

**Found by** an independent test under overload.

**Symptom.** 1,200 writers on three servers increment one row, with a TypeScript function of about 7 ms, on 4 shared cores. 30 writers commit 135 a second; 1,200 committed 1 to 61.

**Cause.** The waiters of a key are divided into 16 groups when its owner takes 500 ms, in case it is stuck. Those groups queued for the key's reservation, took 500 ms themselves, and divided until each mutation was alone.
Storage refuses a reservation after 500 ms, and each then ran unprotected and conflicted. Nothing joined them again.

**Fix.** A group whose reservation is refused moves to the queue of the key's owner on its server, without a run. The same load then commits 113 to 151 a second, after 4 s in which 1,200 first runs take the processors.

**Rejected.** Merging after any conflict, which would never isolate a member that always conflicts. Repeating a refused reservation without a run, which would keep waiting for keys that the mutation no longer needs.

**Cost.** A member that waits for another key can delay the key's group again after it was divided from it.

**Test.** `TestDividedGroupsOfAHotKeyMergeAgain`.

## Overlapping writers

**Symptom.** Writers that each increment three of 200 rows, in about 15 ms of TypeScript on three servers and 4 cores, committed 186 to 234 a second if they were 30, and 23 to 49 if they were 1,200.

**Cause.** A retry chose its snapshot and then waited for a worker, for longer than its reservation lasted. Every commit of its rows during that wait made it conflict again.

**Fix.** A retry raises its snapshot when it gets its worker. The 1,200 then committed 146 to 168 a second, and the 30 committed 177 to 191. That is one run each, without the first 4 s of the 1,200.

**Test.** `TestRetryReadsWhatCommittedWhileItWaitedForAWorker`.

## Servers that share a core

With the three servers, storage and the clients on one core, 1,200 writers of one row commit 0 to 6 a second, before and after that fix, where 30 commit 14 to 63. Four cores that other programs saturate give the same.
On 200 rows they commit 11 to 37, where 30 commit 42 to 46.

The cause is read from the code and the retry counters. A mutation runs once before it is known which key it waits for, and that run is discarded. The admission window never shrinks below 128 and its permits expire within 2 s,
so each server may start 64 such runs a second however few commit, which is a core's worth. The one transaction that can commit waits for the processor behind them. A run that takes over 25 ms with that wait
also joins no queue, and a group takes no further member.

Permits that do not expire would let a hot key or a lost region keep out all other mutations, so a server has to learn a mutation's keys before its first run.
[Predictions](../contended-mutations.md#turns-and-predictions) do that for equal calls, which now keep 59 to 61 of 62 commits a second in a model of the shared core in virtual time.
With processors of their own, the same servers kept 60 of 61.

Calls with distinct arguments and no home count as equal after a streak: 8 runs of their function have waited, every run since the first of them wrote a common key, and one took over 25 ms and twice the function's quickest time.
Without the last condition, a call for another row would wait behind a long queue although processors are free. `TestSlowWritersWithDistinctArgumentsKeepTheirGoodput` and
`TestQueueOfOneRowDelaysNoOtherRowOfItsFunctionWhileProcessorsAreFree` check both sides.

**Cost.** During such a streak, a call of the same function for another row waits in the hot row's queue. Its run ends the streak. Writers of many overlapping rows have no common key, and gain nothing.
