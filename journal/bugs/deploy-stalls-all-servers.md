# A deploy stopped all calls while the servers loaded its bundle

- **Found by** an independent test of functions and deploys.
- **Symptom.** With 15 modules that import 400 zod types, a one-line deploy left a server without answers for 4.3 to 4.9 s.
- **Cause.** The version became current before any server had loaded it, and every call waited for the load.
- **Fix.** A bundle that takes more than 250 ms to check becomes a target first, as a schema change does. Every server loads a target's
  bundle in the background. A server activates it once its own load has ended and as much time again has passed.
- **Rejected.** Loading each module on first use: a change to a shared import changes all modules, and the scheduler would still wait for each.
- **Cost.** Such a deploy takes three loads' time instead of one. A server that is more than twice as slow as the fastest still waits for the rest of its load.
- **Test.** `TestPreviousVersionServesWhileASlowBundleLoads`.
