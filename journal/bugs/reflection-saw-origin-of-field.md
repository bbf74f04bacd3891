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
- **Cost:** The zero `Field` has a nil slice, so it is not deeply equal to `NewField("")`, as an independent review found. A `Field` has 8 more bytes. Each server runs each patched function 255 more times.
- **Test:** field_reflection_test.go.
