# The advised repetition of `import --restart` undid writes

**Found by** an independent test of the fixes to import and export.

**Cause.** The error advised the same command, which discards the progress again.

**Fix.** It advises the command without that flag. All runs start before the first row is written, so no file keeps its old progress.

**Cost.** None.

**Test.** `TestInterruptedRestartDoesNotAdviseAnother`.
