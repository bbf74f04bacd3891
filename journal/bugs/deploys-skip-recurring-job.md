# Deploys made a recurring job skip occurrences

**Found by** an independent check: 11 deploys of another module skipped 2 to 11 of 24 occurrences of a 1 s interval.

**Cause.** Under a new catalog version a recurring job waited for a poll that compares the stored jobs with the code, and then for its
own retry, a second each.

**Fix.** The attempt makes that comparison itself, and runs again at once.

**Cost.** None.

**Test.** `TestDeploysSkipNoOccurrence`.
