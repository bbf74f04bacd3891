# A change stream resumed on a restored cluster

- **Found:** An independent test of backups. The stream kept a discarded transaction and missed a new one, with no error.
- **Cause:** A position was a bare timestamp, and the original had served the stream until after the end of the restore.
- **Fix:** Each line names its cluster, and `readset changes` sends that back. A restored cluster refuses a timestamp without a cluster, since an optional id would leave every existing consumer exposed.
- **Cost:** 46 bytes a line. Consumers of a restored cluster must pass `--cluster`.
- **Test:** `TestRestoredClusterRefusesThePositionsOfItsOriginal`.
