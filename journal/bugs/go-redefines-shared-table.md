# A Go upgrade could redefine a table of the TypeScript bundle

- **Found by** an independent test of functions and deploys.
- **Symptom.** An index got other fields, and an unchanged TypeScript query went from `[9,8,7]` to `[0,1,2]`.
- **Cause.** Shared tables were compared only when a bundle was deployed.
- **Fix.** A Go upgrade is compared with the bundle's own declaration. Other fields of an index or primary key are refused, a new index is
  accepted, and any other difference is a breaking change.
- **Rejected.** Refusing every difference: a bundle must match the Go app, so a shared table could never change.
- **Test.** `TestGoUpgradeCannotRedefineATableOfTheBundle`.
