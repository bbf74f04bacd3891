# A CSV export did not mark decimal text that a spreadsheet alters

**Found by** an independent test of import and export.

**Symptom.** The tariff code `0901.21` had no leading `'`.

**Cause.** The pattern listed the altered forms, and missed those with a fraction.

**Fix.** Every decimal is marked unless it is in its shortest form and has at most 11 digits.

**Cost.** More cells have a marker.

**Test.** `TestExportMarksNumbersThatASpreadsheetAlters`.
