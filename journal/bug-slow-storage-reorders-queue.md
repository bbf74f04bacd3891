# A slow storage let a new mutation overtake the stored queue

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With a storage that took 6 s to open, a new mutation committed before a stored one.
- **Cause:** The restore timed out after 5 s, and the client continued in memory.
- **Fix:** The timeout is 20 s until the first listing of keys. It counts ticks of a second, so a suspended process does not
  exhaust it.
- **Cost:** A storage that never opens delays the first mutation by 20 s. One that takes longer, or fails and recovers, still
  changes the order: a client that continues in memory after a failure cannot also wait for a queue that it cannot read. A test
  records this known issue.
- **Test:** storage.test.ts, "the stored queue is sent first if the storage takes 6 s to open".
