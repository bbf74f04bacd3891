# A second `setAuth` while offline turned the stored queue off

- **Found by:** an independent test of the clients.
- **Symptom:** Later mutations were never stored, with no `storageError`, and a reload lost them.
- **Cause:** Every `setAuth` erased the last user.
- **Fix:** Only a sign-out erases it; sessions (wrong-user.md) keep users apart. Without any last user, the client reports a
  `storageError`.
- **Cost:** None.
- **Test:** storage.test.ts, "while the getToken of the last user fails".
