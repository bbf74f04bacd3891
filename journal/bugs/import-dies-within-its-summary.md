# An import piped to `head -1` kept its progress

**Found by** an independent test of import.

**Symptom.** In about one run of ten with 20 files, the command died of SIGPIPE, and the next import of those files counted as its resumption.

**Cause.** It wrote each line of the summary separately, before it marked the import as finished.

**Fix.** It writes the summary at once.

**Cost.** None.

**Test.** `TestImportPrintsItsSummaryInOneWrite`.
