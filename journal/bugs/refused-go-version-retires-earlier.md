# A refused Go version retired one that started earlier

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. Both runs without the trigger passed.
- **Symptom.** In the first upgrade from 9c81c87, version 2 could not reach storage for 3 s, while version 3 started and was refused by its scan. Version 2 then exited on every start with "has been replaced", although the cluster still ran version 1.
- **Cause.** A regression of [recording a version before its scan](stopped-go-version-replaces-later.md). `recordWaitingVersion` stored the start of version 3 as `GoStartTime`, which a refusal used to leave unchanged. `recordRefusedVersion` then retired version 2, whose start was earlier.
- **Fix.** Each version has [its own start time](go-version-ends-in-bundle-load.md), and only a proposal or a rollback advances `GoStartTime`.
- **Kept.** A proposal retires the earlier versions even if its backfill refuses it later. It may have displaced one of them, whose restart would otherwise make an abandoned build current.
- **Tests.** `TestRefusedVersionDoesNotRetireAnEarlierOne`, `TestRefusedVersionStartsAfterAnEarlierOneBecameActive`.
  With separate processes, version 2 exited before the fix, and became current after it.
