# A lock in doubt on an evicted key delayed the pushes of other keys

- **Found by** an independent test of the subscription server.
- **Symptom.** With a cache of 1 MiB, pushes of a healthy row took 19 s from the first second of the lock.
- **Cause.** A lock on an uncached key did not hold its frontier.
- **Fix.** The search for locks in [lock-in-doubt-exhausts-server.md](lock-in-doubt-exhausts-server.md).
- **Cost.** See there.
- **Tests.** The simulation scenario `long-outage-with-locks`, on the server that starts during the outage.
