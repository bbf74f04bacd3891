# `Date` did not read a timestamp with a lowercase `t` or `z`

- **Found by** an independent test that compared the TypeScript runtime with Node.js.
- **Symptom.** `Date.parse("2027-01-07t09:30:00z")` was `NaN`, which a result shows as null. RFC 3339 allows that form, and Node.js reads it.
- **Cause.** The engine reads only the capitals of the language's own format.
- **Fix.** `Date` and `Date.parse` capitalize a string of that form first.
- **Test.** `TestDateReadsALowercaseTimestamp`.
