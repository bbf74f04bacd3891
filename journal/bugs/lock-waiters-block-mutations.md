# Waiters for a lock in doubt blocked another server's mutations

**Found by** an independent test of the reactive tier.

**Symptom.** Beside 60 requests that wrote a row locked in doubt and a healthy row, a mutation of the healthy row took up to 9.2 s.

**Cause, fix, cost and tests** are those of [waiting-mutation-starves-others.md](waiting-mutation-starves-others.md).
With the fix it took at most 17 ms.
