# Some Go arguments were not checked

- **Found by** an independent test of functions and deploys.
- **Symptom.** With a `,string` field in the struct, a misspelled argument committed 0 over 900. An array took any length. `RunAfter`
  accepted arguments that its mutation later refused.
- **Cause.** Argument validators dropped the Go constraints, on the assumption that decoding checks them. It ignores unknown and missing
  members.
- **Fix.** Argument validators are exact, follow the form that the type decodes, and run its unmarshalers. Calls, scheduled mutations and
  recurring jobs share them.
- **Cost.** Arguments with an unmarshaler are decoded twice.
- **Tests.** `TestArgumentsAreCheckedAgainstTheirGoTypes`, `TestScheduledArgumentsAreCheckedAgainstTheirGoTypes`,
  `TestGeneratedTypesMatchStandardLibrary`.
