# A Go upgrade could stop all TypeScript functions

- **Found by** an independent test of Go upgrades, from the code.
- **Symptom.** A binary whose module graph selects other versions of the engine's modules loads no TypeScript. Its Go version became current nevertheless, so the servers that could run the bundle stopped answering.
- **Cause.** A registration ignores a bundle that fails to load, [so that a server can start and deploy the repair](upgrade-unloadable-bundle.md). No deploy repairs this failure.
- **Fix.** Such a binary is refused while the cluster has TypeScript functions, except with `--rollback`. The error gives the command that pins the modules.
- **Second fix.** A test of that fix found two gaps: a rebuild that keeps `App.Version`, and a bundle with only a schema. The server became ready and ran no recurring job, since those wait for the bundle. The refusal now covers the active version and every bundle.
- **Cost.** Such a binary does not start at all until it is rebuilt with the pinned modules.
- **Tests.** `TestBinaryThatCannotRunTypeScriptIsRefusedBesideABundle`, `TestBinaryThatCannotRunTypeScriptIsRefusedBesideABundleWithoutFunctions`.
