# A deploy during a storage outage failed with `internal`

- **Found by** an independent test of deploys.
- **Symptom.** The code suggested a bug, and the message did not say whether the deploy could still take effect.
- **Cause.** After 30 s, the deploy returned the error of storage as it was.
- **Fix.** It returns `unavailable`, and says either that nothing was deployed or that the deploy may finish by itself. A Go server now also keeps
  waiting if the last error of the outage is an unknown outcome, where it used to exit.
- **Test.** `TestDeployDuringAnOutageIsUnavailable`.
