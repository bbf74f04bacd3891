# A variable with a line break was not redacted once it was in a URL

- **Found:** An independent test of the fixes of redaction.
- **Cause:** A URL parser removes tabs and line breaks, and no pattern lacked them.
- **Fix:** A value is also found without those characters, and without the whitespace at its ends.
- **Test:** `TestValueIsRedactedWithoutTheWhitespaceThatAURLLoses`.
