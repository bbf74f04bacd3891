# Without Web Locks, another tab overtakes a mutation that is only in memory

- **Found by:** the simulation of the mutation queue.
- **Symptom:** A tab's first mutation is not stored, because its write failed or the storage was cleared, and its second is. Another tab
  restores the second and connects first, so that one commits first.
- **Cause:** Without locks, a running client's queue looks like that of a closed one.
- **Why it stays open:** The other tab reads the same storage whether the creator is suspended, when it must wait, or has ended, when it must send.
  So only the creator could prevent it, by storing nothing behind a mutation in memory. That does not cover a clearing, which it
  cannot see in time, and one argument that is too large for the storage would leave every later mutation to be lost at a restart.
- **Second attempt:** A lock made of an open IndexedDB connection, which blocks another tab's `deleteDatabase` on plain HTTP too. A prototype in Chromium excluded a second tab,
  also while the holder was frozen. But clearing the site's data gave the lock to a second tab while the first still ran, and a blocked request cannot be
  cancelled, so a third tab got no answer at all. The exclusive mode writes no claims, so two holders could run a mutation twice. It would not cover another `storage`, and was not built into the client.
- **Test:** claims.test.ts, "known issue, expected to fail: another process sends a stored mutation before an earlier one".
- **Since replaced:** [A stored queue has a named user and a real lock](../named-user-and-locked-queue.md). A page without Web Locks stores no new mutations, and the claims and those tests are gone.
