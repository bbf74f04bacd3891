# A stream could not resume once one of its tables was dropped

- **Found:** An independent check of reported bugs.
- **Cause:** Each name had to be in the current schema.
- **Fix:** A name may be in any schema since the position. When the command resumes by itself, its names are not checked again.
- **Test:** `TestStreamResumesAfterOneOfItsTablesIsDropped`.
