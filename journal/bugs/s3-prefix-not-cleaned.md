# An archive under an S3 prefix with `//` could not be restored

- **Found:** An independent test of backups.
- **Cause:** Listings used the prefix as it was typed, and all other requests a cleaned prefix.
- **Fix:** The prefix is cleaned once. The files were always under the cleaned prefix, so existing archives restore.
- **Test:** `TestBucketPrefixIsCleanedOnce`.
