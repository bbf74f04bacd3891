# The cancellation of presumed mutations was lost

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** A mutation that was stored for the last user while `getToken` failed ran as that user, although the tab's first
  token was another user's.
- **Cause:** The session held one presumed user, and the cancellation was tried once. A `null` token dropped that user, a change
  of the last user replaced it, a navigation interrupted the cancellation, and another tab's lock hid the queue from it.
- **Fix:** The session keeps every presumed user until it gets that user's token, and each page repeats the cancellation. It also
  stores a key that makes every later restore fail those mutations, which needs no lock.
  A tab that had restored the mutation before the sign-in still sent it, since only the decoding of a record looked for that key. Now
  every restore checks all queued mutations, and a restore precedes the first send on each connection.
- **Cost:** One permanent key for each such tab and presumed user, and one write and one restore for each later page of that tab.
- **Test:** storage.test.ts, the five tests after `startPresumingTab`.
