# A one-shot query over HTTP got the final error of another caller's older run

- **Found by** an independent test of the gateway.
- **Symptom.** Status 422 with `function_timeout`, for a query sent after the commit that removed the cause.
- **Cause, fix and cost.** Those of [error-from-older-snapshot.md](error-from-older-snapshot.md): a one-shot query ends at the first
  error of its subscription.
- **Test.** `TestNewSubscriberSkipsTheFailureOfAnOlderRun` in `internal/server/scheduler`.
