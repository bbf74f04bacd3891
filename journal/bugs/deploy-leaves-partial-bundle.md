# A deploy took most functions from a server with less free memory

- **Found by** an independent test of the [memory guard](../memory-guard.md), which caused it. No release had it.
- **Symptom.** An idle server took the deploy of 55 modules that each import a package of 3 MB. Another, with `--memory 1GiB` and 1,300 large subscriptions, then answered `unavailable` for most modules for 40 s.
  While an action of the previous version ran, it never recovered, and every other retry also lost the modules that had worked.
- **Cause.** Its load failed beside the previous bundle, and that result stood for 30 s. A retry loaded all modules again beside the partial result, and replaced it even with a smaller one. An action kept its whole bundle in memory.
- **Fix.** A load that has failed beside another bundle is repeated as soon as maintenance has deleted the previous version, so that no late call loads that again. A retry keeps the loaded modules, and drops their
  sources as it decodes them. An action refers only to its own module.
- **Result.** With both servers on two cores, one run each, calls succeeded again after 7 s with the action, 8 s without it, and 8 s on an idle server with 75 modules.
- **Still open** (`TestKnownIssueServerWithoutMemoryForTwoBundlesRefusesCallsAfterADeploy`). The missing modules answer `unavailable` for that time, and the server stays ready. Both options were rejected by argument:
  - Unloading the active bundle for the preload only moves the gap before the activation, and a deploy can still be refused then.
  - Failing `/readyz` also takes the working modules and the Go functions away, and from all servers if they are equally full.
- **Tests.** `TestBundleThatFailedBesideThePreviousOneLoadsOnceThatIsDeleted`, `TestLoadOfMissingModulesKeepsTheLoadedOnes` and `TestActionKeepsOnlyItsModuleInMemory`.
