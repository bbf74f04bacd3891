# A mutation made just before pageshow committed as the previous user

- **Found by:** an independent reading of the TypeScript client, then reproduced in Chromium.
- **Symptom:** A second page signed one user out and another in. After Back, a mutation from a `visibilitychange` listener committed as the first user in 3 of 3 trials.
- **Cause:** The client adopted the tab's session on `pageshow`. Chromium dispatches `resume` and `visibilitychange` earlier.
- **Fix:** A cached page also adopts it in the capture phase of `resume`, before the document's listeners. Other browsers are untested; one without that event adopts it on `pageshow`.
- **Test:** storage.test.ts, "before the listeners that precede pageshow".
