# A truncated CSV file is imported (an assumption)

**Found by** a review of the import, and reproduced by an independent test of import and export.

**Symptom.** A file that is cut inside its last cell, or between two rows, imports without an error.

**No fix is possible.** `id,rate\nL2,9` is both a prefix of `id,rate\nL2,990\n` and a complete file, since CSV makes the last line end optional and editors omit it. The bytes are equal, so any rule that refuses the first refuses the second. JSON Lines detects a cut inside a row.

**Test.** `TestKnownIssueTruncatedCSVIsImported`, which is expected to fail.

**Now an assumption.** The [guarantees](../../docs/guarantees.md#assumptions) exclude such a file, and `--expect-rows` [checks the row count](../unverifiable-input.md). That test is gone.
