# A Go client's stale marks waited for the callbacks of withheld updates

- **Found by** an independent test of the Go client.
- **Symptom.** With 20 subscriptions and `Unchanged` callbacks of 0.7 or 1 s, an outdated result had no stale mark for up to 11.6 s after one reset of the connection.
- **Cause.** Marking a subscription first delivers its withheld update. The subscriptions were marked in map order, so those that showed as current waited for these callbacks.
- **Fix.** Those with a withheld update, which show as stale already, come last. Against real servers, 8 of 16 clients exceeded 2 s before, and none exceeded 0.8 s afterwards.
- **Cost.** None.
- **Test.** `TestStaleMarksDoNotWaitForWithheldUpdates`.
