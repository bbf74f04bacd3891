# A Go query that inspected a `readset.Field` by reflection had wrong results

- **Found by:** a review of the documented limits.
- **Symptom:** Of 600 pushes of a query that compares two fields with `reflect.DeepEqual`, 300 were wrong, and no check of a patch noticed. The same
  held for `%v` of a struct with an unexported `Field`.
- **Cause:** Reflection saw the origin beside the value, so the comparison was false in every traced run, also in the runs that check patches. And it
  reads the value without a mark, so a change is patched. Every 256th patch was checked, which a value that alternates passes for ever.
- **Fix:** An origin is the address and the capacity of an empty slice, which `DeepEqual` and `fmt` ignore. So a run has the right result, and a check
  notices a wrong patch. The first 256 patches of a function are all checked, and later checks vary their position in the interval.
- **Still open:** A function whose result first depends on such a read after its 256th patch has wrong patches until a check meets one. Go has no hook
  for a read by reflection. Rejected by argument: a value that reflection cannot reach makes `DeepEqual` always false, and a member that makes
  reflection panic would end the server if it happened in a query's own goroutine.
- **Failed attempt:** Counting every `Field` that is not copied into the result as looked at. That passes `TestKnownIssueUncheckedPatchMissesReflection`, although not for a field that is
  both copied and inspected. But `dispatch --scale 0.01 --functions go` then had 0.0 patches and 4.6 re-runs for each commit, against 4.1 and 0.4, in one run each: a write also changes fields that no query uses.
- **Cost:** A `Field` has 8 more bytes. Each server runs each patched function 255 more times.
- **Correction,** after an independent review: The zero `Field` has a nil slice, so it was not deeply equal to `NewField("")`. A new or unmarshaled zero value now has one too.
  The zero value of a row still differs from those, as in 7038974d (`TestKnownIssueZeroFieldOfARowDiffersByReflection`). Whatever is deeply equal to the zero `Field` is also zero for `omitzero`,
  which would then omit a struct without marking its fields, and a patch would miss their change. Marking each zero value at once would end the patching of booleans and counters.
- **Test:** field_reflection_test.go.
