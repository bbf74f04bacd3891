# A Go upgrade could stop all TypeScript functions

- **Found by** an independent test of Go upgrades, from the code.
- **Symptom.** A binary whose module graph selects other versions of the engine's modules loads no TypeScript. Its Go version became current nevertheless, so the servers that could run the bundle stopped answering.
- **Cause.** A registration ignores a bundle that fails to load, [so that a server can start and deploy the repair](bug-upgrade-unloadable-bundle.md). No deploy repairs this failure.
- **Fix.** Such a binary is refused while the cluster has TypeScript functions, except with `--rollback`. The error gives the command that pins the modules.
- **Test.** `TestBinaryThatCannotRunTypeScriptIsRefusedBesideABundle`.
