# An abandoned rebuild of the search indexes never started again

- **Found:** An independent test of the fixes of lifetimes and backups. No release had this.
- **Cause:** The flag that follows a refusal by a row also stayed after a restore or an outage.
- **Fix:** Abandoning a target clears it.
- **Test:** `TestRebuildThatARestoreCancelsStartsAgain`.
