# A split at many keys hid commits from an export

**Found by** the developer who [limited the copies of outcomes](export-splits-wide-transaction.md).

**Symptom.** Mutations wrote one row to each of two tables. The region of the second was killed, and that of the first was split at 500 keys. The part that kept the id was then lost, with the region of
the request records, and the second region returned. The export had 27 commits in only one table.

**Cause.** A split omitted the outcomes beyond 524,288 copies, so no available region could report those commits.

**Fix.** The leader takes only as many keys as fit the limit, and `region split` repeats the others, as it always has. Three changes keep that cheap:

- The log entry names the commits that the watermarks do not show as resolved by every participant. Replicas copy only those, even while they catch up.
- A new region keeps the copies on disk only. An export reads them there.
- A second passes between two steps.

With the fix, the same case had no partial commit.

**Failed attempt.** Steps without the watermarks and the pause copied every recent outcome to every new region within 8 s, and stalled commits.

**Cost.** One run each of a split at 500 keys under 2,000 mutations a second, with three nodes on five cores:

| Version | Split | Slowest mutation | Peak memory of a node |
|---|---|---|---|
| Before | 0.7 s | 0.5 s | 267 MiB |
| Failed attempt | 7.9 s | 5.7 s | 575 MiB |
| Fix | 5.6 s | 0.9 s | 424 MiB |

Beside the lost region, whose watermark stands still, the split took 11 s. The log entry and the stored outcomes each have a new optional field. A leader of 9c81c87 takes all keys at once, and its followers then apply the limit as before.

**Tests.** `TestCommitIsFoundAfterASplitOfABusyRegionAtManyKeys`, `TestSplitWithManyKeysCopiesEveryCommitInBoundedSteps`, `TestSplitOmitsOnlyCommitsThatEveryParticipantHasResolved`,
`TestFollowerCopiesOnlyTheCommitsThatItsLeaderRetains`, `TestInheritedCommitsStayOnDiskAndPassToTheNextChild`.
