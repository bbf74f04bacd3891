# An earlier TypeScript deploy replaced a pending Go upgrade

**Found by** an independent test of the [fix for pending indexes](pending-index-blocks-table.md).

**Symptom.** A TypeScript deploy and, 3 s later, a new Go server both waited for a lost region. When it returned, the Go server exited with "a later deploy replaced this one" in 5 of 16 runs.

**Cause.** A TypeScript deploy was ordered only against other TypeScript deploys, although it replaces a pending target of either language.

**Fix.** It fails with `conflict` if a pending Go upgrade started after it, as the manual says.

**Cost.** That deploy must be repeated.

**Test.** `TestEarlierTypeScriptDeployCannotReplaceAPendingGoUpgrade`.
