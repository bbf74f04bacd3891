# Inserts starved a mutation that read a range up to `Date.now()`

**Found by** an independent test of functions.

**Symptom.** Beside 476 inserts a second, three of three calls failed after 10 s, and a job was pending after 30 s.

**Cause.** A retry reserved the spans of the last attempt, but ran at a later time and so read further. Rows chosen by
`Math.random()` had the same problem.

**Fix.** After a second conflict, a bound that moved outwards between the two attempts is reserved 16 such steps ahead, within its
index. All runs of a request on one server have one random seed. The calls and the job then committed in 237 to 367 ms.

**Rejected.** One time for all attempts. A retry would see the writes of a mutation with a later time, so a sweep that stores
`Date.now()` as its cursor could move that cursor back, and count rows twice.

**Cost.** Such a mutation needs three runs, or more if the time is text and a digit carries. A client's call has 10 s for them, so one
that runs for over 3 s fails once with `unavailable`. The server keeps its reads for 30 s, and the client's retry commits there.
Writers of the keys just beyond the range wait for the last run too.

**Tests.** `TestReservationCoversReadsThatChangeWithEachAttempt`, `TestPredictReads`.
