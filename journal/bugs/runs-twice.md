# Two processes on one storage ran a mutation twice

- **Found by:** a review of the client's documented limits; an independent test of the clients reproduced it.
- **Symptom:** The log was `[claim,claim]`.
- **Cause:** Without Web Locks, a second process restored the queue of a running one, and each made its own request id.
- **Fix:** Where locks do not exclude other processes, clients agree on the id through the storage: each publishes an id in a key
  of its own, reads those of the others, and sends only if none differs (claims.ts). An abort reports that nothing was written
  only if no other client has a claim.
- **Rejected:** A lease would make a restarted process wait for its own queue, and is unsafe for a suspended one. An id that is
  derived from the record and the time differs between two clients at each boundary of the time step.
- **Cost:** Without Web Locks, sending a stored mutation takes two more reads and listings, which concurrent mutations share. A
  restored mutation leaves a key for 24 hours. Several clients may report one outcome.
- **Test:** claims.test.ts.
