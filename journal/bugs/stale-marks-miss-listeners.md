# Listeners missed changes of `isStale`, and the demo's test waited 30 s

- **Found:** `make test` on ten busy cores once waited 30 s for "Live on server 1", and [another run](../server-leases.md) had a similar wait. Independent tests of the client found three defects of the stale mark: a hook stayed stale after a dialog of 3 s,
  a closed client's hooks stayed fresh, and a value that an optimistic update held back was fresh for 1,500 ms with a `maxStalenessMs` of 1,000.
- **Reproduction:** A loop paused a majority of storage, reloaded the demo and resumed, on three busy cores. In 2 of 41 rounds the page still read "Waiting on server 1" after 12 s.
  Its socket had received all results, and a renewal every 800 ms. Both times, the results had arrived under a lease with less than 200 ms left.
- **Cause:** `getState` computes `isStale` from the clock, so a render during a short lapse read a stale state that no listener had got. The renewal restored the state that the listener had last got, so React was not told.
  `close` marked no stream stale, and no timer ran for the lease of a replaced snapshot.
- **Fix:** A listener is also called if a different state was read since its last call. A view has a timer for the lease of the snapshot that it shows. `close` delivers a stale state first. The same loop then had no such wait in 156 rounds.
- **Wrong guess, and a second cause:** A server that has lost a client during an outage of storage sends `avoid` until it reads that the others were late too. In 1 of about 15 rounds only one server still did so once the page was live, for 0.3 s.
  A tab then takes the other server, as it does after a slow handshake, and returns within 70 s. That is as documented, so the test now loads a tab again until it is live on the server that it needs. The first failure left no trace that tells the two causes apart.
- **Tests:** `lease.test.ts`.
