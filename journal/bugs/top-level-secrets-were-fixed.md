# A secret from top-level code was the same in every cluster

**Found by** a test of what the manual admitted. `crypto.randomUUID()` and `crypto.getRandomValues()` in top-level code gave equal values in two unrelated clusters.

**Cause.** Top-level code runs again in every VM and must leave the same heap, so its seed is the hash of the module's code.

**Fix.** `crypto` fails the deploy in top-level code. `Math.random()` and the clock keep their fixed values: libraries use them for internal markers as they load, and neither is a source of secrets.
A seed stored with each deploy was rejected: the secret would change at every deploy, and be in backups without a key.

**Test.** `TestTopLevelCodeCannotDrawSecrets`.
