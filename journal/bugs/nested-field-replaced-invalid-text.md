# Invalid UTF-8 in a nested `readset.Field` was replaced

- **Found by:** a review of the documented limits.
- **Symptom:** A write committed with U+FFFD in place of a Latin-1 byte, which a plain string refuses.
- **Cause:** `checkUnicode` encodes the value again in strict mode, but `Field.MarshalJSON` has options of its own.
- **Fix:** `Field.MarshalJSONTo` uses the caller's encoder.
- **Test:** `TestInvalidTextInANestedFieldIsRefused`.
