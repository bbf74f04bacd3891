# A deploy through a server of 9c81c87 erased a recorded Go version

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. Both runs without the trigger passed.
- **Symptom.** In the first upgrade, version 2 was killed during its scan. A TypeScript deploy went through a server of 9c81c87, and version 3 became current. A restart of version 2 replaced it: the running servers of version 3 answered `unavailable`, and new ones exited.
- **Cause.** `CandidateGoVersions` and `GoStartTime` were fields of the catalog record, which 9c81c87 rewrites without them. So [the recorded version](stopped-go-version-replaces-later.md) counted as new.
- **Fix.** The start times are in [a separate key](go-version-ends-in-bundle-load.md), from which a dropped `GoStartTime` is derived.
- **Also fixed.** A Go version that was built with 9c81c87 erased the same fields, and the restart of version 2 replaced it. Such a version stores no start, so it is ordered
  directly after the versions that the key had when a newer server first saw it.
- **Cost.** A refused first upgrade now needs a new version or `--rollback` once another Go version was deployed with 9c81c87, as after any other later version.
- **Tests.** `TestDeployThroughAnOldServerKeepsARecordedVersion`, `TestStoppedVersionCannotReplaceALaterOneOfAnEarlierRelease`.
  With separate processes of 9c81c87, version 2 replaced version 3 in both cases before the fix, and was refused after it.
