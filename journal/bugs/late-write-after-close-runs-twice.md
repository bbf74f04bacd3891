# A closed client's late write made a mutation run twice

- **Found by:** the simulation of the mutation queue, with a storage that stalls for 7 s.
- **Symptom:** Under Web Locks, a mutation committed twice after `close()`.
- **Cause:** A closing outbox counted a write that had timed out as done, and released its lock. Another tab restored and sent the
  mutation. The write then took effect, and stored the record as never sent.
- **Fix:** The locks are released only when such operations have ended.
- **Cost:** Until then no other client restores that queue, so newer mutations can precede it.
- **Test:** storage.test.ts, "a closed client keeps its queue locked".
