# A page restored only part of its tab's stored mutations

- **Found by:** an independent test of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** Offline, three successive pages each stored a mutation. The third omitted one in 9 of 10 trials. Beside a second tab, they committed in the order 2, 1, 3 in 5 of 10.
- **Cause:** The second page held two queue locks in the back/forward cache. Chromium grants the first request for one of them, and refuses concurrent ones, although those locks are free within 2 ms.
- **Fix:** A request that gets only some of its locks repeats the others once. None of 30 trials then had an omission or a wrong order. This relies on Chromium's observed behavior; other browsers are untested.
- **Other attempts:** Requesting the locks one after another still omitted one in 16 of 20 trials. Waiting up to 250 ms for refused locks worked, but would delay storing beside a running tab.
- **Cost:** One more lock request for each running tab's queue during a takeover.
- **Test:** storage.test.ts, "all locks of a page in the back/forward cache".
