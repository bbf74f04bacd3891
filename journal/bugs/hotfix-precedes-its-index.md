# Code went live before an index whose name had a letter outside ASCII

- **Found:** An independent test of indexes.
- **Cause:** The bundler escapes such a name, so it had no mention and no declaration, which counted as unused.
- **Fix:** A name whose declaration is not found counts as used. Such a deploy waits for the backfill.
- **Test:** `TestMayReadIndexIgnoresDeclarations`.
