# A full storage kept the last user after a sign-out

- **Found by:** the simulation of the mutation queue.
- **Symptom:** Ada signed out while the storage was full. Ben's mutation in a new tab, made while `getToken` failed, ran as ada.
- **Cause:** A sign-out, like another user's token, was recorded by one write, which failed and was not repeated.
- **Fix:** A sign-out removes the key, which a full storage allows, and so does a failed write of the next user. A running client
  repeats a failed removal every 10 s.
- **Still open:** A storage that takes neither writes nor removals cannot record a sign-out. Until it has, the case is that of
  offline-queue-deleted-after-restart.md.
- **Cost:** None.
- **Test:** storage.test.ts, "ends the last user's sign-in in a full storage" and "a sign-out that could not be stored is repeated".
- **Since fixed:** [The app names the user](../named-user-and-locked-queue.md), and no last user is stored.
