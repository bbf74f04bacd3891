# Two Go builds ran under one version

- **Found by** an independent test of Go upgrades.
- **Symptom.** A new build was installed while a server of the old one started. Both then served as current, and each granted a claim of the same load.
- **Cause.** The default version was the hash of the file at the executable's path, which by then was the new build.
- **Fix.** On Linux the server hashes `/proc/self/exe`, which is the file that it runs. Other systems, which are untested, still use the path.
- **Test.** `TestVersionIsThatOfTheRunningExecutable`.
