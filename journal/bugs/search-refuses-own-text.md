# A row could not be searched by its own address or id

- **Found:** An independent check of reported bugs.
- **Cause:** A search had at most 16 terms, and each Chinese character or run of digits is one.
- **Fix:** The limit is gone. The entries of the 15 longest terms are read, and the others are checked in the rows. The test case that required the error went with it.
- **Test:** `TestSearchOfManyTermsChecksThemAll`.
