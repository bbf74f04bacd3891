# A deploy through a server of 9c81c87 erases a recorded Go version

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. Both runs without the trigger passed.
- **Symptom.** In the first upgrade, version 2 was killed during its scan. A TypeScript deploy went through a server of 9c81c87, and version 3 became current. A restart of version 2 replaced it: the running servers of version 3 answered `unavailable`, and new ones exited.
- **Cause.** `CandidateGoVersions` and `GoStartTime` are fields of the catalog record, which 9c81c87 rewrites without them. So [the recorded version](bug-stopped-go-version-replaces-later.md) counts as new.
- **Open.** No fix was tried yet. A separate key would survive the rewrite.
- **Test.** `TestKnownIssueDeployThroughAnOldServerErasesARecordedVersion`, an expected failure.
