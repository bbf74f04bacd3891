# An upload that outlasted a token was retried forever

- **Found by:** an independent test of the clients.
- **Symptom:** With tokens of 6 s, a mutation of 500 kB at 50 kB/s never settled, and blocked the TypeScript queue.
- **Cause:** The new token waited behind the message, and the server closed the socket at the expiry of the old one.
- **Fix:** If a message is arriving at expiry, the server ends the subscriptions and keeps later lines unhandled. Only a valid token of the same
  caller runs them. Tokens of that caller that have expired on the way are skipped.
- **Rejected:** Running a message that began before the expiry: a caller could extend a token without bound by sending slowly.
- **Cost:** Such a socket stays open while messages make progress, for up to an hour, with no subscription and no new call. It holds up to 32 MiB of lines, charged to
  its caller. With more than that ahead of the token it closes, and the client sends them again.
- **Test:** `TestUploadThatOutlastsItsTokenRunsOnlyWithANewTokenOfItsCaller`, `TestStalledUploadDoesNotKeepAnExpiredConnectionOpen`.
