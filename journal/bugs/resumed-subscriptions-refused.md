# Resumed subscriptions were refused for load

- **Found by** an independent test of the gateway.
- **Symptom.** With the oracle's leader paused, 18,934 of 166,000 resumed subscriptions got `overloaded`. A change of identity ended open ones in the same way.
- **Cause.** The limit of 131,072 subscriptions that wait for a timestamp also applied to resumed ones.
- **Fix.** It applies only to new ones.
- **Cost.** For resumed subscriptions, only the gateway's limits bound that queue.
- **Tests.** `TestOnlyNewSubscriptionsThatWaitForAStampAreBounded` in `internal/server/scheduler`.
