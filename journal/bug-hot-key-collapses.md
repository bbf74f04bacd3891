# The goodput of a hot row collapsed under 1,200 writers

**Found by** an independent test under overload.

**Symptom.** 1,200 writers on three servers increment one row, with a TypeScript function of about 7 ms, on 4 shared cores. 30 writers commit 135 a second; 1,200 committed 1 to 61.

**Cause.** The waiters of a key are divided into 16 groups when its owner takes 500 ms, in case it is stuck. Those groups queued for the key's reservation, took 500 ms themselves, and divided until each mutation was alone.
Storage refuses a reservation after 500 ms, and each then ran unprotected and conflicted. Nothing joined them again.

**Fix.** A group whose reservation is refused moves to the queue of the key's owner on its server, without a run. The same load then commits 113 to 151 a second, after 4 s in which 1,200 first runs take the processors.

**Rejected.** Merging after any conflict, which would never isolate a member that always conflicts. Repeating a refused reservation without a run, which would keep waiting for keys that the mutation no longer needs.

**Cost.** A member that waits for another key can delay the key's group again after it was divided from it.

**Test.** `TestDividedGroupsOfAHotKeyMergeAgain`.

**Open.** Writers that each increment three of 200 rows, in about 10 ms of TypeScript, commit 190 a second if they are 30, and 45 to 88 if they are 1,200. With 100,000 rows the 1,200 commit 300.
Admission counts the mutations in progress, not their conflicts, and about four runs conflict for each commit. Three attempts to show this on the in-memory store, which has no locks or reservations, kept the full goodput, so it has no test.
