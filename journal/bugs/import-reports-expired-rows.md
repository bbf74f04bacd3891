# An import counted expired rows as imported, and a merge removed live rows

- **Found:** An independent trial of the product. Times in seconds gave "2 new" with no row stored, and "2 merged" with both rows gone.
- **Cause:** No step compared a row's expiry with the time.
- **Fix:** The check refuses such rows unless `--accept expired` is passed, and the summary counts them. The pass that writes only counts, so a row that expires after the check does not end an import halfway.
- **Left:** `db.insert` and `db.patch` still accept a row that has expired, as docs/time.md says.
- **Test:** `TestExpiredRowsAreRefusedOrCounted`.
