# `Get` refused a `readset.Key`

- **Found by** an independent test of the documented Go API.
- **Symptom.** `Get`, `Patch` and `Delete` failed for a `Key`, which the manual allows.
- **Cause.** Only `Join` unpacked it.
- **Fix.** The conversion that all of them share does.
- **Test.** `TestKeyStandsForItsComponents`.
