# A search missed words with variation selectors or some vowel marks

- **Found:** An independent check of reported bugs.
- **Cause:** Only the category Cf and four ranges of marks were removed.
- **Fix:** The new terms lack all default-ignorable characters, enclosing marks, the tatweel, and all marks of Latin, Cyrillic, Hebrew and Arabic.
- **Test:** `TestQueryFindsText`.
