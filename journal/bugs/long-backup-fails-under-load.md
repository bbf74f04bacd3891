# A long backup of a busy cluster always failed

**Found by.** An independent test of the operator's tools.

**How it showed.** With 192 MB of request records written during the copy, and a round trip of 10 ms, `backup` exited with 1 at any `--timeout`.

**Cause.** The records of the whole cluster were read last, under one deadline of 10 s, and each retry began again. The scan visits every record
written since the backup's timestamp.

**Fix.** Each region's records are read before its rows, and the regions of records come first. `--timeout` bounds each page, and a late answer to any
copy of a request counts.

**Cost.** None measured.

**Test.** `TestVisitOfRequestRecordsTimesOutOnlyWithoutProgress`.
