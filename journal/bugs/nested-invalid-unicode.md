# Invalid UTF-8 in a nested Go string was replaced

- **Found by** an independent test of functions and deploys.
- **Symptom.** A write was acknowledged, and the bytes read back as U+FFFD. A top-level string was refused.
- **Cause.** Nested values were checked after their conversion to JSON, which replaces such bytes.
- **Fix.** If the JSON of a field or of scheduled arguments has a replacement character, the source is encoded again with the strict option.
  Other values pay for two searches.
- **Test.** `TestValueThatWouldChangeIsRefused`.
