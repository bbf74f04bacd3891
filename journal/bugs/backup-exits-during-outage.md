# A continuous backup that started during an outage exited

- **Found:** An independent check of a record of requests, four times in one run.
- **Cause:** Only the steps after its start were retried.
- **Fix:** The start is repeated while storage is unavailable. A `--join` at which no node answers still fails, since that may be a mistake.
- **Failed attempt:** The first fix registered the metrics after the wait, so a waiting backup raised no alert, as an independent test showed.
- **Test:** `TestContinuousBackupThatStartsDuringAnOutageWaits`.
