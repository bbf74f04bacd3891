# A time with the offset +24:00 was stored

- **Found by** an independent test of import and export.
- **Symptom.** Each Go query that returned the row failed.
- **Cause.** The check used `time.Parse`, which accepts more than RFC 3339 and more than `time.Time` can write.
- **Fix.** The text must also match the grammar. An update checks only the fields that it changes, so a value that an earlier release
  accepted does not block its row.
- **Cost.** `T9:30:00Z` and a decimal comma are refused too, also in arguments.
- **Test.** `TestTimeMustBeRFC3339ThoughEarlierRowsStayReadable`.
