# The repetition of a failed sign-out removed a later sign-in

- **Found by:** a reading of the fix for full-storage-keeps-last-user.md.
- **Symptom:** The storage had no last user after a sign-in, so mutations of the next start without a token would not be stored.
- **Cause:** The client decided to repeat the removal while the write of the new user was still queued, and ran it after that write.
- **Fix:** It decides when the removal's turn comes.
- **Cost:** None.
- **Test:** storage.test.ts, "the repetition of a failed sign-out".
