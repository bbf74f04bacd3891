# A stalled S3 download hung a restore

**Found by.** A reading of the backup code.

**How it showed.** A read from a mock service that sent its headers and then nothing never returned.

**Cause.** The S3 client bounds only the wait for headers.

**Fix.** A connection fails after `--timeout` without progress in either direction.

**Cost.** None measured.

**Test.** `TestReadOfAStalledBucketTimesOut`.
