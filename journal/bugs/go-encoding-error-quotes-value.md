# The error of a Go write quoted the value

- **Found by** an independent test of Go functions.
- **Symptom.** A write of an invalid `json.Number` failed with a message that showed its text to the caller. A rounded number showed the keys of its map.
- **Cause.** The [redaction of table errors](error-message-quotes-stored-value.md) covered the schema's checks, but not the encoding that precedes them.
- **Fix.** The caller gets the table, the field and the Go type, with `*` for a JSON pointer. The admin and the log get the library's text.
- **Test.** `TestEncodingErrorsQuoteNoValue`.
