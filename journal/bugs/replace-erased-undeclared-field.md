# A TypeScript `replace` erased a field that a Go upgrade had added

- **Found by:** a review of the documented limits.
- **Symptom:** After a Go upgrade added an optional field to a shared table, the unchanged bundle erased it with each `replace`.
- **Cause:** `Session.Replace` did not know which fields its caller declares.
- **Fix:** It gets the bundle's declaration of the table, and keeps the fields that neither the declaration nor the new row has.
- **Test:** `TestReplaceKeepsTheFieldsThatTheBundleDoesNotDeclare`.
