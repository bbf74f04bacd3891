# One user's calls had the mutations of all others refused

- **Found by:** an independent test of overload.
- **Symptom:** Beside one user with 900 sockets that ignored `retryAfterMs`, five of six mutations of another user got `overloaded`.
- **Cause:** Reads of sockets and writes of refusals shared the queue of pushes, for which no caller pays. No mutation starts while that queue waits over 25 ms.
- **Fix:** They are the class `Input`, in which callers take turns, and whose delay admission ignores. All 120 of the other user's mutations then committed, in a median of 16 ms.
- **Cost:** A lookup in the fair queue for each read, and an empty read for a refusal. [Claims are as fast as before](../overload.md#results).
- **Tests:** `TestReadsOfOneCallerDelayNoMutationOrReadOfAnother`, `TestReadsOfSocketsDelayNoPush`, `TestRefusalsAreWrittenWithoutTheQueueOfPushes`, `TestSlowFunctionsOfACallerDelayNoneOfItsReads`.
