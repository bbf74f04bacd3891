# A continuous backup continued on older copies of the disks

- **Found:** An independent test of backups. The restore had the credit of a transfer without its debit.
- **Cause:** The check expected lower timestamps after a rollback. Timestamps follow the clocks.
- **Fix:** Each file ends at a [mark](../history-marks.md), and the cluster must have the last one.
- **Cost:** One small commit for each segment interval, also in an idle cluster. The log stops while the region of that key takes no write.
- **Test:** `TestLogDoesNotContinueOnOlderDisks`.
