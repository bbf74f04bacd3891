# A restore to a mutation's timestamp omitted that mutation

**Found by** an independent test of `restore --at`. `export --at` had the same gap, and the change stream printed a group as one line at its last timestamp, so `--from` with an acknowledged timestamp repeated that mutation.

**Cause.** The mutations of a group are acknowledged with consecutive timestamps, but storage kept only the last value of each key, at the last timestamp. That was exact while every read was at a stamp of the oracle, since none lies inside a group.
Reads of the past take any timestamp.

| Option | Verdict, by argument |
|---|---|
| Acknowledge all members with the group's timestamp | Free, but timestamps would no longer order the mutations, which clients and every checker rely on |
| Round a time up to the end of its group | The state would have mutations that were acknowledged later |
| **Store each member's writes at its own timestamp** | Chosen. A prepare carries the replaced values and their offsets. Intents, the feed and the caches still see one write at the last timestamp |

A lock must now block the reads inside its group too, and a leader's recent commits must answer for a range that ends inside a group.

**Cost.** A hot row has one version for each mutation, as it has without groups, beside the request record that each already had.

**Groups from before cluster version 16** stayed inexact at first. `export --at` and `changes --from` could reach those of d8c76a2 for the version retention after an upgrade, and a continuous backup could under
`--max-cluster-version 15`. All three now refuse such times.

| Where the bound comes from | Verdict, by argument |
|---|---|
| The time of the rise, in the system region | A server learns of the rise later, and its group may commit later still. It would need a guessed margin |
| No groups below version 16 | Hot rows would collapse during a rolling upgrade |
| **Two catalog versions** | Chosen. Storage refuses a commit under a replaced catalog version, and no server loads the first before it knows of the rise. The second is the bound |

A backup of such a catalog needs a cluster of version 16. `TestExactHistoryStartsAfterTheLastCommitOfAnOutdatedServer` and `TestExportRefusesATimeAtWhichGroupsHadOneVersion` check the bound.

**Tests.** The simulation reads tables and changes at acknowledged timestamps, and accepts only exact versions. It catches `group-keeps-last-version`, which is the old behavior, `group-lock-admits-read` and `changes-end-before-group`.
The writers of `TestStreamAndLogEqualTheHistoryUnderFaults` now share a row, and it exports and restores inside groups.
