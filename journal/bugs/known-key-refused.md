# A token waited for a second fetch of a key that had arrived

- **Found by:** an independent test of the clients.
- **Symptom:** After a key rotation at a slow provider, a valid token got `unavailable` after 5 s.
- **Cause:** A token that arrived during a fetch waited only for the next one.
- **Fix:** The key is also looked up when the current fetch ends.
- **Cost:** None.
- **Test:** `TestTokenUsesTheKeyOfAFetchInProgress`.
