# A search for a Korean name returned other names

- **Found:** An independent check of reported bugs.
- **Cause:** A term was cut to 64 bytes after decomposition, which is 7 to 10 syllables.
- **Fix:** It is cut to 192 bytes. Composing the syllables again was rejected, since a half-typed syllable would no longer match.
- **Test:** `TestLongKoreanNamesHaveDifferentTerms`.
