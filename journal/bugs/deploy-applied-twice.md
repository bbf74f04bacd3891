# A deploy whose reply was lost took effect twice

- **Found by** an independent test of deploys under partitions.
- **Symptom.** Queries returned versions A, B, C and then B again.
- **Cause.** The repeated activation of B failed once C was current, and the deploy took that to mean that B had not been published.
- **Fix.** The [order of deploys](earlier-deploy-replaces-later.md) refuses a start that the catalog has reached. The command reports
  that a later deploy replaced it.
- **Test.** `TestDeployWhoseReplyIsLostTakesEffectOnce`.
