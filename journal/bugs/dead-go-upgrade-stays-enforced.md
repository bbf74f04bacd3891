# A Go upgrade whose server died in its last step kept failing writes

- **Found by** an independent test of the fixes to functions and deploys.
- **Symptom.** The current version's write of 40000 failed for over 10 minutes under the `int16` of a version with no server.
- **Cause.** Only a server of the new version may activate it, but the others relaxed a stalled change only if its rows needed that version's code.
- **Fix.** They relax every Go upgrade that they cannot finish: enforcement ends after 3 s, and the upgrade after 10 minutes.
- **Cost.** A server of the new version that returns repeats the last step.
- **Test.** `TestNarrowerSchemaOfADeadGoVersionStopsBeingEnforced`.
