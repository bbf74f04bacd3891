# A Go version that was replaced 101 upgrades ago became current again

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. Release 9c81c87 has the bug too.
- **Symptom.** After 101 upgrades, the first version started without `--rollback`, and the servers of the latest answered `unavailable`.
- **Cause.** The record lists only 100 retired versions, and nothing else stored the others.
- **Fix.** The transaction that removes retired versions from the key of start times writes a tombstone key for each. An inactive version with a tombstone needs `--rollback`.
- **Rejected.** An unbounded list: its value would reach the size limit and block all upgrades, and 9c81c87 truncates the one in the record.
- **Cost.** One key for each retired version, never deleted. The first start of a version writes up to 202 of them, and each attempt to propose reads one more key.
- **Test.** `TestVersionStaysReplacedAfterTheRecordDropsIt`. With separate processes, the first version is now refused after 101 upgrades.

## Binaries of 9c81c87 read no tombstone

- **Found by** a developer, while reproducing the open case below.
- **Symptom.** After 101 upgrades under 9c81c87 and three under this release, the second binary started without `--rollback` and became current.
- **Cause.** Each binary decides by its own code, and that of 9c81c87 reads only the list in the record, from which this release removed the oldest entries.
- **Fix.** The list keeps its first 101 entries, which cover all that 9c81c87 left, as well as its last 101. An independent test showed that 100 missed the version that was active.
- **Cost.** Up to 102 more versions in the record.
- **Test.** `TestRecordKeepsTheReplacedVersionsOfAnEarlierRelease`. With separate processes, the second binary is now refused; one run each.

## Open: versions that 9c81c87 dropped

In the same runs, the first binary became current, with and without that fix. Its version is stored nowhere, so it equals a new build of 9c81c87, and only its own code decides.
A record with a later format version would stop it, but also every running server of that release and every rollback to one. Each deploy through such a server cuts the list to its last 100 entries again.
`TestKnownIssueVersionThatAnOldReleaseDroppedCountsAsNew` shows it.

**Since fixed.** [Only a deploy changes the Go version](../go-deploys.md), so a start activates nothing. The order of starts and the tests of that order are gone.
