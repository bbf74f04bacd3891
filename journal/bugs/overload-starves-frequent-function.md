# In overload the most frequent function was starved

- **Found by:** an independent test of overload.
- **Symptom:** Checkpoints were 89% of the offered mutations, and 36 to 52% of those that ran. The others cause more pushes, so goodput fell to a third.
- **Cause:** A function's age was the `readyTime` of its first caller. A caller that was capped in its turn returned with a new time, so all callers behind it looked new.
- **Fix:** An interrupted turn keeps its time. That alone favored functions whose callers have several jobs, so no wait counts for more than that of the oldest job. Checkpoints are now 90%.
- **Cost:** In overload a claim waits, and is refused, as often as a checkpoint.
- **Test:** `TestOverloadKeepsTheMixOfCallersWithSeveralMutations`.
