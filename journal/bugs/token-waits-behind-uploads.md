# Concurrent uploads never finished if their token expired

- **Found by:** an independent test of the clients.
- **Symptom:** With tokens of 4 s and a link of 3 MB/s, none of four Go mutations of 15 MB had an answer after 45 s. Now they take 6 to 22 s.
- **Cause:** The new token waited behind all of them, and the server keeps only 32 MiB of lines after an expiry. Each reconnect repeated that.
- **Fix:** The Go client writes tokens of the same caller, pings and pongs ahead of the lines that have not started. Nothing overtakes the token of
  another caller. A browser cannot reorder its buffer, so the TypeScript client limits its large queries in flight, as it did its mutations.
- **Cost:** Beyond 4 MiB, a large TypeScript query waits for the answer to an earlier one.
- **Tests:** `TestNewTokenPrecedesUploadsThatHaveNotStarted`, `TestTokenOfAnotherCallerFollowsTheUploadsOfTheFirst`; subscription.test.ts, "large queries wait".
