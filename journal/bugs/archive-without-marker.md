# An archive without `archive.json` was healthy, and could not be restored

- **Found:** An independent test of backups. A rule that removes old files removed only that one.
- **Cause:** A restore recognized an archive by the marker, which was written once. The metric did not look at it.
- **Fix:** A restore recognizes an archive by its listing. Manifests and segments name their cluster, and each maintenance step writes a missing marker again. The metric is set only from a listing, which must have every chunk of the newest full backup.
- **Test:** `TestArchiveWithoutItsMarkerStaysItsClusters`.
