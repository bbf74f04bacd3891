# A lock in doubt kept a healthy region from splitting

**Found by** an independent test of the storage tier.

**Symptom.** With a limit of 4 MiB, a region grew to 38 MiB while another had no majority. It split when those nodes returned, and its slowest mutation took 0.14 s. 9c81c87 does the same.

**Cause.** A split failed while a prepare had a key in a part that leaves. Other participants know a prepare only by its region's id.

**Fix.** A split divides a prepare that has been in doubt for a second. The parent keeps it, even without keys, and stays the participant that the others know.
Each child gets its own keys with a partial list of participants, so it polls the parent as a region of a [wide transaction](wide-transaction-recovery.md) polls the first.
The parent lists its children, and its watermark waits for theirs, so no region forgets the commit before they have resolved it.

**Rejected.**

- Moving the prepare: its old region would answer a recovery with "not prepared", which aborts a transaction that may have committed.
- Choosing a split key above the locks, or letting the part with the lock keep the id: a row and its index entry, or one read range, lie on both sides.
- Letting a child ask the other participants: they do not list it, so they may have dropped the outcome, which it would take for an abort.

**Cost.** A new log command, on which an earlier release would stop. A leader proposes it only once it has heard from every member, in its current run, that its release knows the command.
Until then the split waits, as before. A child learns the outcome up to 450 ms after its parent.

**Tests.** `TestRegionWithALockInDoubtSplits`, `TestOutcomeLastsUntilTheChildOfASplitHasResolved`, `TestSplitDividesOnlyPreparesThatAreLongInDoubt`, the model `internal/testing/model/outcome`,
and the scenario `splits-with-locks-in-doubt` with the breakages `split-drops-prepare` and `split-omits-child`.
