# One of two continuous backups that started together exited

- **Found:** An independent test of the operator's tools. In 9 of 30 pairs on a new directory, one printed "file does not exist".
- **Cause:** An empty file reserves the name of `archive.json` until it is written. The second backup took that reservation for a missing file, and could also remove it as an interrupted one.
- **Fix:** It waits for an empty marker, and replaces it only after 2 s.
- **Cost:** The first start after a kill during that write takes 2 s longer. Backups of two different clusters could still both start if that write stalls for longer, until their next maintenance compares the marker.
- **Test:** `TestEmptyMarkerIsAwaitedBeforeItIsReplaced`.
