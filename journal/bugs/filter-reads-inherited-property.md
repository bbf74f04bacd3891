# A filter missed rows without a field named `constructor`

- **Found by** an independent test of import and export.
- **Symptom.** `q.eq(q.field("constructor"), undefined)` matched no row.
- **Cause.** `row[name]` found the member of `Object.prototype`.
- **Fix.** `q.field` reads only own properties.
- **Test.** `TestFilterSeesAnAbsentFieldThatObjectsInherit`.
