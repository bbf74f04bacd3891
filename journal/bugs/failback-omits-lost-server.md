# A client did not try the only healthy server after it lost its connection there

- **Found by:** an independent test of the clients.
- **Symptom:** With the other servers silent, a reconnect took the whole dial timeout of 3 s.
- **Cause:** Since second-failover-fills-one-server.md, a client that is not on its first server dials the others by rank. That list omitted the lost one.
- **Fix:** It is the last candidate, in both clients.
- **Cost:** None.
- **Tests:** `TestFailoverReturnsToTheLostServerIfNoOtherAnswers`; move.test.ts, "a client returns to the server that it has lost".
