# A quiet stream could not resume after a partition of minutes

- **Found:** An independent test of the operator's tools. After 215 s of dropped packets, the command had printed 1 of 44 transactions, and failed.
- **Cause:** The hold follows what the server has written, less 2 minutes. Socket buffers take 14 minutes of a quiet stream, and the command reconnects for 10.
- **Fix:** The margin of a stream is 15 minutes. The response has no channel for acknowledgments.
- **Cost:** While a stream runs, storage keeps 15 minutes of old versions instead of 5.
- **Test:** `TestStorageKeepsChangesForAsLongAsTheCommandReconnects`.
