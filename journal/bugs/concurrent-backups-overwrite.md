# Two backups to one location both succeeded

**Found by.** An independent test of the operator's tools.

**How it showed.** In 23 of 60 pairs both commands reported success, and one manifest replaced the other.

**Cause.** The check for a manifest and its write were two steps.

**Fix.** Files are created exclusively: with `O_EXCL` in a directory, and `If-None-Match: *` in a bucket. Then 0 of 60 pairs both succeeded. The
parents of new backup directories are synced too.

**Cost.** An S3 service must support conditional uploads. The chunks of the command that fails stay in the location.

**Test.** `TestDirectoryKeepsTheFirstManifest`, `TestBucketKeepsTheFirstManifest`.
