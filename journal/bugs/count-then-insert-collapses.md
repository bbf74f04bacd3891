# Concurrent mutations that count rows and insert one collapsed

- **Found by** an independent test of the core, without a fault. Each of 1,000 calls read the count of one group of an aggregate index, and inserted a row into that group.
- **Symptom.** They committed 5 to 25 times a second, calls timed out, and other keys of the region waited for up to 2 s.
- **Cause.** The calls share no written key, so they formed no group. Each sent its own reservation, and the leader compared each with all others.
- **Fix.** In a server's queues, a range that a transaction both reads and writes into counts as a written key. Two such transactions always conflict, so none waits that could have committed.
  With three stores and two servers on two cores, one run each: about 1,200 commits a second instead of 6 to 42, without errors. 400 calls that read the newest row and insert the next: 5,700 to 7,000 instead of 340 to 390.
- **Rejected.** A faster search of the locks would free the region, but leave one commit for each round trip.
- **Cost.** One binary search for each range that a mutation reads.
- **Not covered.** Only equal ranges share a queue. Ranges that differ for each call, such as from `Date.now()` on, can still meet in storage. 1,000 calls that each read the last 20 ms and inserted a row did not collapse: about 4,000 commits a second.
- **Test.** `TestMutationsThatInsertIntoTheRangeThatTheyReadCommitInGroups`, `TestMutationsThatInsertOutsideTheRangeThatTheyReadDoNotWait`.
