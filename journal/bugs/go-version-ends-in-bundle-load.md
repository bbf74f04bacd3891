# A Go version that ended while it loaded the bundle replaced a later one

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. Both runs without the trigger passed.
- **Symptom.** Version 2 was killed while it loaded a bundle with slow top-level code, and version 3 became current. A restart of version 2 replaced it: the running servers of version 3 answered `unavailable`, and new ones exited.
- **Cause.** Started versions were listed in the catalog record. Each entry cost a catalog version, so a server wrote one only before a wait or a scan, or after a refusal.
  The load of the bundle was in none of these cases. [Two](old-deploy-erases-go-version.md) [other](refused-go-version-retires-earlier.md) bugs had the same cause.
- **Fix.** One rule replaces those cases, and the list. The first step of every inactive version stores its start time in a separate key, which affects no other version.
  A proposal or a rollback retires the versions that started before it. A version that is stored during that proposal is refused by the comparison of the two times.
- **Rejected.** Listing the version in the record whenever a bundle is deployed: every such upgrade could then have retired an earlier version although it was refused.
- **Cost.** One more commit at the first start of a version, and one read for each attempt to propose it. Waits, scans and refusals no longer write a catalog version.
  `candidateGoVersions`, which no release wrote, is ignored.
- **Tests.** `TestVersionThatEndedWhileLoadingTheBundleCannotReplaceALaterOne`, `TestVersionThatIsRecordedDuringALaterProposalCannotReplaceIt`.
  With separate processes, version 2 replaced version 3 before the fix, and was refused after it.
