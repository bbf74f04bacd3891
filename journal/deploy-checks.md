# What a deploy refuses

## Breaking changes

Deploying a directory that held only `schema.ts` removed every function, and printed success. So did a deploy through a
server without the Go app, for the Go functions.

| Question | Rejected | Chosen |
|---|---|---|
| Where to compare | In the command: another deploy can land between its read and its write, and Go apps have no command | In the step that proposes the release. Its activation is a compare-and-swap on the version that it compared with. A test lands another deploy in between |
| What counts | Only functions. But a new required argument fails queued and scheduled calls just as a removal does, and a dropped index takes a backfill to return | Every removal, and every signature that accepts fewer calls. A stricter table field does not count, since its rows are checked |
| How to confirm | A prompt: servers and scripts have no terminal | `--allow-breaking`. `--rollback` implies it, since going back removes what the upgrade added, and is done in a hurry |
| Where old signatures come from | The record, for both languages | The record for Go, whose old code is gone. TypeScript's come from the stored bundle, so those of a97cea8 are known too |
| Dry run | A parameter: a server of a97cea8 would ignore it and deploy | A path of its own |

## Values that a Go field cannot read

The schema knew a `time.Time` only as a string. An import of `01/07/2027` succeeded, and every query that read the row then
failed. TypeScript mutations and a Go upgrade from `string` to `time.Time` could do the same.

| Option | Outcome |
|---|---|
| Decode in the import only | Leaves the other writers |
| Decode every write with the Go code | During an upgrade, the old servers lack the new types. Their writes would pass unchecked, or fail even an upgrade from `int16` to `int32` |
| Describe the types in the schema | Every server can check ranges, times, base64 and lengths, and knows when a type widens. It cannot describe an unmarshaler |
| Both (chosen) | The schema describes what it can, and names the other types. A server without the code for one refuses to write it |

A test offers the same values to the schema and to the decoder for 20 field types, and requires that they agree.

A decoder that changes while its type keeps its name goes unnoticed. Scanning such tables for every new binary would
notice, but at 90,000 rows a second ([schema-changes.md](schema-changes.md)) it would make each release take hours.

Against a catalog of format version 1, every constraint is new. Treating that as a narrower type would scan each table that
has a time or a small integer before the upgraded server starts, and one bad row would keep it from starting. That one
upgrade therefore skips the scan. On a cluster written by a97cea8 with such a row, the new binary started, exported the row,
and `import --merge` corrected it.
