# Later mutations of a sequence committed after a malformed one

**Found by** an independent test of the gateway.

**Symptom.** A `NaN` in the arguments of the second of three pipelined mutations let the third commit.

**Cause.** The parse that looks for `sequence` after an error stops at the syntax error too, so the line counted as having none.

**Fix.** A mutation whose `sequence` cannot be determined closes the connection, as the protocol says of a malformed line.

**Cost.** Such a line without a sequence also closes the connection.

**Test.** `TestMalformedMutationStopsTheRestOfItsSequence`.
