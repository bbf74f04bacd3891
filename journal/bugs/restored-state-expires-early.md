# `export --at` soon failed in a restored cluster without lifetimes

- **Found:** An independent test of backups.
- **Cause:** The restored state was protected only if a table had a lifetime.
- **Fix:** It is always protected for `--removal-pause`.
- **Cost:** A restored cluster keeps all versions of its first hour.
- **Test:** `TestRestoredStateStaysReadableWithoutLifetimes`.
