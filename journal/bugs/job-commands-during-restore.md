# A job that was canceled during an unfinished restore ran

**Found by** an independent test of the operator's tools.

**Cause.** Only loading the catalog checked for an unfinished restore, and the job commands do not load it. The repeated restore wrote the job again.

**Fix.** Listing, retrying and canceling make the same check. Storage validates the catalog version of a commit, so none can slip in.

**Cost.** None.

**Test.** `TestJobCommandsAreRefusedDuringARestore`.
