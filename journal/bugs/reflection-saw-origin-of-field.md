# A Go query that inspected a `readset.Field` by reflection had wrong results

- **Found by:** a review of the documented limits.
- **Symptom:** Of 600 pushes of a query that compares two fields with `reflect.DeepEqual`, 300 were wrong, and no check of a patch noticed. The same
  held for `%v` of a struct with an unexported `Field`.
- **Cause:** Reflection saw the origin beside the value, so the comparison was false in every traced run, also in the runs that check patches. And it
  reads the value without a mark, so a change is patched. Every 256th patch was checked, which a value that alternates passes for ever.
- **Fix:** An origin is the address and the capacity of an empty slice, which `DeepEqual` and `fmt` ignore. So a run has the right result, and a check
  notices a wrong patch. The first 256 patches of a function are all checked, and later checks vary their position in the interval.
- **Second fix:** A function whose result first depended on such a read after its 256th patch still had wrong patches until a check met one. Go has no hook
  for a read by reflection, but the kernel has. An origin now also holds an interface whose byte lies in a page that was never read. `DeepEqual`, `fmt` and any other traversal read it before the value,
  which maps the page, and a run after which `/proc/self/pagemap` shows the page leaves no trace. That file is used instead of `mincore`, which a filter of system calls may answer by ending the process.
  Without the file, and for code that names the unexported members, the sampled checks remain. Rejected by argument: a value that reflection cannot reach makes `DeepEqual` always false, and a member that makes
  reflection panic would end the server if it happened in a query's own goroutine.
- **Failed attempt:** Counting every `Field` that is not copied into the result as looked at. That passes the test, although not for a field that is
  both copied and inspected. But `dispatch --scale 0.01 --functions go` then had 0.0 patches and 4.6 re-runs for each commit, against 4.1 and 0.4, in one run each: a write also changes fields that no query uses.
- **Cost:** A `Field` has 24 more bytes, and a traced Go run with one takes 1.2 µs more. Each server runs each patched function 255 more times.
- **Correction,** after an independent review: The zero `Field` has a nil slice, so it was not deeply equal to `NewField("")`. A new or unmarshaled zero value now has one too.
  The zero value of a row still differs from those, as in 7038974d (`TestKnownIssueZeroFieldOfARowDiffersByReflection`). Whatever is deeply equal to the zero `Field` is also zero for `omitzero`,
  which would then omit a struct without marking its fields, and a patch would miss their change. Marking each zero value at once would end the patching of booleans and counters, and the first change of an empty text, such as the notice of the example app, would run every query.
  The page does not help, since a comparison with the zero `Field` ends at its nil slice. That comparison is false whatever the row holds, so patches and runs agree.
- **Attempt for the zero value:** Built: decoding leaves a zero value without an origin, and `TraceRow` marks its column at once. The known issue's test then finds no difference, and the other tests of the root package and of the codec pass.
  But every change from a zero value runs its queries again, although the manual says that a copied `Field` is patched. `dispatch --scale 0.01 --duration 15s --functions go`, run alternately on four busy cores, had 3.1 and 2.9 re-runs and 1.8 patches
  for each commit, against 0.3 re-runs and 4.1 and 4.3 patches. With `--warmup 120s` it had 1.2 re-runs, in one run. Not kept. No design has both: `DeepEqual` follows no pointer of a value that equals the zero `Field`, so nothing can detect that read.
- **Test:** field_reflection_test.go.
