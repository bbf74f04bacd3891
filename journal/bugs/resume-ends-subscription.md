# A resume ended a subscription whose function was removed

- **Found by:** an independent test of the clients.
- **Symptom:** After a reconnect or token refresh between the removal and the restoring deploy, the subscription never recovered.
- **Cause:** Both go through admission, which takes `not_found` and `invalid_arguments` as final.
- **Fix:** For a subscription that has had a label, the gateway reports the error without ending it, and repeats the admission
  every 500 ms. That covers all clients and event streams.
- **Rejected:** Admitting it to the scheduler unchecked: the scheduler keeps a profile for each function name, and clients choose
  the names.
- **Cost:** Two admissions a second for each such subscription, and fewer for large arguments.
- **Test:** `TestResumedSubscriptionWaitsForItsRemovedFunction`.
