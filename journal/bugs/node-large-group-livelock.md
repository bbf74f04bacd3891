# In Node, a group above 100 MiB never arrived

- **Found by:** an independent test of the clients.
- **Symptom:** The client reconnected without end, and reported no error.
- **Cause:** The package ws refuses a message above 100 MiB.
- **Fix:** Messages arrive in parts (slow-link-livelock.md), so none reaches that limit.
- **Cost:** None beyond that of the parts.
- **Test:** Those of slow-link-livelock.md. No test sends 100 MiB.
