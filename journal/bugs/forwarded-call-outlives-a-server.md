# A forwarded call waited for a dead server, and a forwarded action outlived its caller

- **Found by** an independent test of [forwarded calls](action-starts-where-it-cannot-finish.md). No release had them.
- **Symptom.** After `kill -9` of the new server that had taken a call, `RunMutation` blocked for 160 s and then failed, and `RunAction` waited for its caller's timeout.
  A nested action started a mutation 5 s after its caller had answered `function_timeout`.
- **Cause.** Once a call was taken, neither server learned anything of the other. A sender whose action had ended did not withdraw its call either.
- **Fix.** A call has a lease, which both servers renew each second. Each gives up after ten of its own renewals without one of the other, so no time is compared, and an outage of storage ends no call.
  The sender then stores a query or a mutation again; the mutation keeps its request id, and commits once. An action or a scheduling fails with "may have had effects".
  Whenever a sender stops waiting, also at shutdown, one transaction deletes the call, its lease and its reply. The other server polls the lease every 100 ms, and ends the call when it is gone.
  A server that tries to take a call renews its lease too: under the race detector on overloaded cores, taking 5 MiB lasted over 10 s, and the call was withdrawn.
  Rejected, by argument: the membership lease rests for 30 s while no client is connected, and does not tell the end of one action; a deadline in the call misses a caller that returns or is interrupted early.
- **Result.** With the same kill, the mutation of 2 s succeeded 12 s after its call, and the action failed after 10 s. The nested action wrote nothing after the timeout.
- **Cost.** A forwarded call that lasts has two more commits a second. If either server alone is paused or cut off for 10 s, a forwarded action ends.
  After a kill of the sender, a call that no server has taken yet can still be taken for 70 s.
- **Test.** internal/server/action/lease_test.go.
