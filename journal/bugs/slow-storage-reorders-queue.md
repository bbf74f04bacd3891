# A slow storage let a new mutation overtake the stored queue

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With a storage that took 6 s to open, a new mutation committed before a stored one.
- **Cause:** The restore timed out after 5 s, and the client continued in memory.
- **Fix:** The timeout is 20 s until the first listing of keys. It counts ticks of a second, so a suspended process does not
  exhaust it.
  A listing that failed, as opposed to one that hung, still let new mutations pass at once. A connected client now repeats its first
  restore five times, a second apart, before it sends anything.
- **Cost:** A storage that never opens delays the first mutation by 25 s, and one that always fails by 5 s.
- **Still open, with no fix possible:** A longer failure changes the order. Until the storage recovers, a client cannot distinguish an
  unreadable queue from an empty storage that never works. In the second case it must send, since a mutation continues in memory.
  Failing the overtaken queue afterwards would lose stored mutations, and a client that ends before the recovery could not even record
  that it overtook them.
- **Test:** storage.test.ts, "the stored queue is sent first if" (two tests), and the known issue after them.
- **Since fixed:** A queue that cannot be read [rejects new mutations](../named-user-and-locked-queue.md) instead of being overtaken.
