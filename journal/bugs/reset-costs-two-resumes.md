# A reset socket cost its client two resumes

- **Found by:** A profile of `readset-bench chaos --faults busy-reset-sockets`.
- **Symptom:** After a reset of all sockets, every client with several URLs resumed on another server, and 10 to 70 s later again on its own.
- **Cause:** Both clients took any lost socket as evidence against its server, and dialed that last.
- **Fix:** They keep the order of rank if a socket of 3 s or older ends without a close frame or a `drain`.
- **Cost:** One more dial for each client of a killed server, or 380 ms if that dial gets no answer.
- **Still open:** The time to normal latency at 70% load did not fall measurably, and can exceed 30 s. [overload.md](../overload.md#resuming-on-the-same-server) has the runs.
- **Tests:** `TestResetOfASocketCostsOneResumeOnTheSameServer`, `TestClientLeavesAServerThatHasFailedWithItsSocket`; move.test.ts.
