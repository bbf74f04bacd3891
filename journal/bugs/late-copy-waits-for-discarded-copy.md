# A copy that started late waited for a discarded copy

**Found by** an independent test of the fix in old-copy-with-unmounted-witness.md. Three nodes started on copies, that of A older than the others, and C 4 s late.
A discarded its store before C started. C waited for that store without end, so B had no majority.

**Cause.** An outdated copy verified the others for 2 s from when it was found outdated, whether or not they had started.

**Fix.** The 2 s begin when it receives a sync count. Only an original sends one, or a copy that every store in service has verified.
The rules for which logs count in an election are unchanged.

**Cost.** The node replaces an outdated copy only once the last node has started.

**After a restart.** The others knew only in memory that it was outdated, so one that restarted between the replacement and its catch-up waited for it without end.
A copy now saves in `UNVERIFIED-COPY` that every store started on a copy, and which of them were outdated. It still waits for every other store after a restart.
A record in the engine was rejected: a further copy would inherit it, although the current disk of the discarded store may have returned and committed since.
The marker is emptied whenever a copy is recognized. The record is saved within a tick; a copy that stops before that, and stays down until the outdated one
is replaced, is a copy beside a lost disk, as in old-copy-with-unmounted-witness.md.

**Tests.** `TestOutdatedCopyVerifiesACopyThatStartsLate`, `TestRestartedCopyRemembersADiscardedCopy`, `TestCopyOfACopyWaitsForADiscardedCopy`, `TestCopyStateOutlastsARestartButNotAFurtherCopy`.
