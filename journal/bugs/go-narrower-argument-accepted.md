# A narrower Go argument was not a breaking change

- **Found by** an independent test of functions and deploys.
- **Symptom.** An upgrade from `int` to `int16` needed no flag, and calls that worked were then refused.
- **Cause.** Stored signatures had no Go constraints.
- **Fix.** They have them. The catalog marks such signatures, and compares older ones without constraints, so an unchanged app upgrades
  without a flag.
- **Cost.** The version of an app with such arguments changes once, even with a fixed `App.Version`.
- **Test.** `TestNarrowerGoArgumentIsBreaking`.
