# A `json.Number` read back as another number

**Found by** an independent test of Go apps.

**Symptom.** `12345678901234567.89` was acknowledged, and read back as `12345678901234568`. `9007199254740993.0` passed the check of integers.

**Cause.** That check takes a literal with a fraction or an exponent for a float. Go writes floats with their shortest digits, so any longer literal comes from an exact type.

**Fix.** Rows and job arguments that Go encodes are refused if a number has other significant digits than its float64.

**Second fix.** A test of that fix found that arguments and imports were rounded before Go code saw them. They are now checked as text, wherever
a type with its own JSON decoder reads the number. A float field still takes any digits.

**Cost.** JSON that pads a float, as `0.10000000000000001` does, is refused too, and in an import also inside a recursive type. A field with long numbers is tokenized once more on each write.

**Tests.** `TestJSONNumberIsStoredOnlyIfItKeepsItsValue`, `TestArgumentIsRoundedOnlyForAFloat`, `TestNumberForAGoDecoderIsImportedOnlyIfItKeepsItsValue`.
