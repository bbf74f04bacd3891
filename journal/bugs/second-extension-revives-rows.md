# A second longer lifetime brought back rows that had expired under the first

- **Found:** An independent test of the fixes of lifetimes and backups. No release had this.
- **Cause:** The rewrite compared the time of the first extension with only the newest lifetime.
- **Fix:** Such a deploy is refused until the first rewrite has ended.
- **Test:** `TestSecondExtensionDuringARewriteIsRefused`.
