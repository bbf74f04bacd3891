# An action that had started was refused the capacity to finish

- **Found by** an independent test of actions.
- **Symptom.** Actions that held their caller's share waited a minute for their nested actions, and failed. No nested action started during a drain. Over half of a burst of
  200 jobs failed for memory.
- **Cause.** A nested action was admitted like a new call. A start reserved 1 MiB whatever its module, and growth beyond the limit ended the run.
- **Fix.** A start reserves the size of its module, as measured at the deploy. A started run waits for memory without its processor. Waiting alone deadlocks, so each run may have
  one nested action beyond the shares, and one outermost run at a time may exceed the limit. Only a run that needs more than the whole limit fails.
- **Rejected.** Running a nested action within its parent's reservation leaves up to 64 calls at each of 8 levels uncounted. Returning a job to the queue repeats its effects.
- **Cost.** The memory of actions can reach twice its limit. A run that waits holds what its VM grew by since its last wait, which only the budget of heaps bounds.
- **Test.** `TestActionsThatHoldTheWholeShareFinishTheirNestedActions`, `TestNestedActionStartsDuringADrain`, `TestJobsWaitForTheMemoryOfTheirModuleAndOfTheirHandler` and
  `TestOneRunAtATimeExceedsTheLimit`.
