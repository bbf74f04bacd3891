# Restarts of a refused Go build ended the pause of the corrected one

- **Found by** an independent test of the fixes to Go upgrades.
- **Symptom.** In the first upgrade from 9c81c87, the corrected build scanned 1,000,000 rows under [a pause](old-key-unreachable-after-upgrade.md) 11 times in 60 s, and never became current.
- **Cause.** A refused server ended any pause, in case it was left from its own crash.
- **Fix.** The paused record names the version and its `--allow-breaking`, which together decide a refusal. Only such a server ends the pause.
- **Cost.** After a crash during the pause, only that build with those flags, or one that is accepted, ends it.
- **Test.** `TestRestartOfARefusedServerKeepsThePauseOfAnother`.
