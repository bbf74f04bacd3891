# A search missed `Acme™`

- **Found:** An independent test of indexes.
- **Cause:** The text was decomposed before it was split, so the term was `acmetm`. `1½` and `10²` were joined too.
- **Fix:** Runs of symbols are separated first, in a [new format of terms](../term-formats.md).
- **Test:** `TestQueryFindsText`, `TestSearchIndexGetsTheLatestTermsWithoutADeploy`.
