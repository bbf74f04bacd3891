# Replaced bundles took the memory of the next one

**Found by** an independent test of the [memory guard](../memory-guard.md). No release had the bug.

**Symptom.** Two idle servers with `--memory 1GiB`, and an app of 55 modules that each import a package of 3 MB. The third deploy and all later ones were refused for lack of memory.
If the server that took the deploy had been restarted, the deploy succeeded, and no TypeScript function loaded on the other server until its restart.

**Cause.** The catalog kept the code of its last four versions. The guard counted it as held, and refused the load of the current bundle.

**Fix.** Before a load, `unloadReplacedBundles` replaces each older program by a copy without loaded code. Programs stay immutable for the calls that hold them. The previous code is kept during the first load
of a bundle that is already active, since calls under the previous version still arrive. A later call under an older version loads its bundle again; if the chunks are deleted, it gets `ErrSnapshotTooOld`,
like one whose record is deleted, and no failure is cached.

**Rejected.** Clearing `boundBundle` in place: `FindFunction` reads it after `GetProgram` has returned.

**Cost.** A call that is two bundles behind waits for a load. A deploy needs memory for two.

**Tests.** `TestReplacedBundlesAreFreedBeforeTheNextLoad`, `TestCallsUnderAReplacedVersionKeepTheirCode`.

## The previous bundle stayed until the next deploy

After the second deploy of that app, an idle server had a live heap of 640 MiB instead of 324, which left little for its cache and for large calls.
Maintenance now unloads replaced code 30 s after it has deleted that version, when no snapshot under it can still commit. The live heap was then 324 MiB again. Resident memory follows only as the runtime returns free pages.
`TestReplacedBundleIsFreedWithoutAnotherLoad` shows it.
