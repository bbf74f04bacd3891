# An import altered text without an error

**Found by** an independent test of import and export.

**Symptom.** A byte that the encoding lacks became U+FFFD, and a CR LF in a quoted cell became LF if the file's lines ended with CR LF.

**Cause.** The decoders of x/text replace such bytes and report nothing. The line ends were a deliberate guess.

**Fix.** `strictDecoder` turns a replacement that the source does not spell out into invalid UTF-8, which the readers already report with its line. The guess is removed.

**Cost.** A file whose line ends a tool converted stores the converted ones inside its cells. The `CRLF` case of `TestSpreadsheetFormsLoadLikeCleanFiles` required the altered text, and has a cell with LF instead, as spreadsheets write it.

**Test.** `TestTextIsStoredAsWrittenOrRefused`.
