# An embedded struct of an unexported type was not stored

- **Found by** an independent test of functions and deploys.
- **Symptom.** A row that embeds `audit` under a JSON name read back with that field empty.
- **Cause.** The codec had its own, partial version of the field rules of `encoding/json`, and skipped every unexported member.
- **Fix.** `codec/fields.go` has all of those rules. The JSON library also runs with the error semantics of `encoding/json`: otherwise it
  refuses to read types that the codec writes, such as a struct with no exported field.
- **Cost.** Such a field is optional in the schema, because stored rows lack it. The library validates the syntax of a composite value
  before it decodes it.
- **Test.** `TestGeneratedTypesMatchStandardLibrary` generates struct types, and compares results, arguments and stored values with
  `encoding/json`. 50,000 types agreed.
