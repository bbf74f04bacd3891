# The recovery of a wide transaction was quadratic

**Found by.** An independent test of the storage tier.

**How it showed.** A server was killed during a commit in 1,000 regions. Unrelated mutations took 6 to 8 s, and three nodes grew to 4 to 6 GiB.

**Cause.** Each participant stored the list of all, and asked each of them, on every store, every 150 to 450 ms.

**Fix.** Above 16 participants, only part 0 of the first has the whole list. The others list the first, themselves and region 0, which never
answers, so they can never conclude that all have prepared. They poll the first for the outcome. The first repeats no query while answers still arrive.
A leader announces in its route that it accepts such a list, since one of release 9c81c87 would ask the oracle with the wrong count.
The rows were then unreadable for 0.6 to 0.7 s, with 260 MiB in all (three runs), and for 1.1 s with 2,500 regions.

A first attempt kept the lists, and had each participant ask the first and a random sample. That cut the queries for 200 regions from 26,928 to 1,735, but
left memory quadratic.

**Cost.** Recovery of such a transaction takes one more poll, and needs a majority of its first participant even if another knows the outcome.

**Test.** `TestPreparesAndRecoveryAreLinearInTheParticipantCount`, `TestParticipantWithAPartialListPollsTheFirstForTheOutcome`. Two fifths of the
simulation's configurations use partial lists from 2 or 4 participants on.
