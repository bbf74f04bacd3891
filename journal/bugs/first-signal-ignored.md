# Import and export ignored the first signal while a pipe blocked

**Found by** an independent test of import and export.

**Cause.** Reads and writes of the standard streams take no context.

**Fix.** `callUntilCanceled` abandons the call when the context ends. It also covers opening a named pipe.

**Cost.** A goroutine and a copy for each 64 KiB written to standard output.

**Test.** `TestImportAndExportStopWhileAPipeBlocks`.
