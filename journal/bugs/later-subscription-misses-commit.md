# A new subscription first showed a value without an acknowledged commit

- **Found by:** an independent test of the clients.
- **Symptom:** After `await mutate`, most new subscriptions first delivered the old value, not stale, if an equal subscription was
  open.
- **Cause:** A joining observer got the state of the shared view at once.
- **Fix:** A join makes the stream subscribe a second time, with `resume`. The observer loads until that has a label, or shows the
  shared value as stale if the label is delayed. The stream then keeps whichever subscription is further, and closes the other.
  Joins in one microtask share a request.
- **Rejected:** An `advance` to the client's highest commit timestamp misses commits that were acknowledged over HTTP or to
  another client. Replacing the open subscription outright would interrupt its observers at each join.
- **Cost:** A joining subscription loads for one round trip, and costs the server one admission.
- **Test:** subscription.test.ts, "a subscription that joins an open one starts at a fresh label", and the two tests after it.
