# `export --at ""` exported the current rows

- **Found:** An independent test of the operator's tools.
- **Cause:** An empty value meant that the flag was absent.
- **Fix:** It is refused, as by `restore` and `changes`.
- **Test:** `TestExportRefusesAnEmptyTime`.
