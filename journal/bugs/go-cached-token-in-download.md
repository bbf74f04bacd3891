# A cached token expired during a download in the Go client

- **Found by:** an independent test of the clients.
- **Symptom:** With a `GetToken` that caches until 5 s before the expiry, the server closed a healthy socket.
- **Cause:** An unchanged token counted as a refresh, so the next came only at the expiry.
- **Fix:** An unchanged token is not sent, and `GetToken` is called again after a second, as in the TypeScript client.
- **Cost:** One call of `GetToken` a second, for up to the last minute of a cached token.
- **Test:** `TestCachedTokenIsReplacedBeforeItExpiresDuringADownload`.
