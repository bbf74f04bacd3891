# A refused Go version retires one that started earlier

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. Both runs without the trigger passed.
- **Symptom.** In the first upgrade from 9c81c87, version 2 could not reach storage for 3 s, while version 3 started and was refused by its scan. Version 2 then exited on every start with "has been replaced", although the cluster still ran version 1.
- **Cause.** A regression of [recording a version before its scan](bug-stopped-go-version-replaces-later.md). `recordWaitingVersion` stores the start of version 3 as `GoStartTime`, which a refusal used to leave unchanged. `recordRefusedVersion` then retires version 2, whose start is earlier.
- **Open.** No fix was tried yet. A start time for each candidate would order them without advancing `GoStartTime`.
- **Test.** `TestKnownIssueRefusedVersionRetiresAnEarlierOne`, an expected failure.
