# A region in joint consensus elected no leader on current copies

**Found by** an independent test of the fix in old-disk.md. Six nodes were killed during moves and restarted on copies. In 2 of 33 rounds a region stayed without a leader.

**Cause.** A replica of a copy votes only once it knows the log position of every voter, and learned those from its own campaigns and those of others.
One that has not applied its own promotion never campaigns, and gets no pre-vote from a voter that does not list it.

**Fix.** A replica that refuses a pre-vote asks the voters whose positions it lacks. It also ignores the empty position in a resignation, which it had taken for the sender's.

**Cost.** None was measured. For a replica that lists a deleted voter, see lagging-copy-after-move-has-no-leader.md.

**Test.** `TestCopyVotesBeforeItHasAppliedItsPromotion`.
