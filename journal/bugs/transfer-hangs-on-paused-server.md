# Import and export waited without end for a paused server

**Found by** an independent test of the fixes to import and export.

**Cause.** Their requests had no timeout.

**Fix.** They fail after two minutes without progress, through the connection wrapper that backups use for S3.

**Cost.** None.

**Test.** `TestImportAndExportFailOnASilentServer`.
