# A page restored only part of its tab's stored mutations

- **Found by:** an independent test of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** Offline, three successive pages each stored a mutation. The third omitted one in 9 of 10 trials. Beside a second tab, they committed in the order 2, 1, 3 in 5 of 10.
- **Cause:** The second page held two queue locks in the back/forward cache. Chromium grants the first request for one of them, and refuses concurrent ones, although those locks are free within 2 ms.
- **Fix:** A request that gets only some of its locks repeats the others up to 20 times, without a timer, which a hidden tab would throttle. None of 729 restores on busy cores then had an omission or a wrong order. This relies on Chromium's observed behavior; other browsers are untested.
- **Other attempts:** With one retry, another independent test saw omissions in 15 of 882 restores on busy cores. Requesting the locks one after another still omitted one in 16 of 20 trials. Waiting up to 250 ms for refused locks worked, but would delay storing beside a running tab.
- **Cost:** 20 more lock requests for each running tab's queue during a takeover. The global lock is held meanwhile, so a tab is more likely to be [frozen with it](frozen-tab-blocks-mutations.md).
- **Tests:** storage.test.ts, "all locks of a page in the back/forward cache" and "a refused lock is requested several times".
