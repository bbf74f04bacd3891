# `Eq(nil)` missed the rows whose indexed map element was a nil pointer

- **Found by:** an independent test of the Go API.
- **Symptom:** With `map[string]*string` and an index on one of its keys, no Go value selected the rows that stored `null`.
- **Cause:** `checkIndexedPath` refused such a pointer in a struct, but not in a map.
- **Fix:** The app is refused.
- **Test:** `TestIndexedPathThatWouldMissRowsIsRefused`.
