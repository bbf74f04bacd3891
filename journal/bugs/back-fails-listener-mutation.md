# Back failed a mutation from a visibilitychange listener

- **Found by:** an independent test of the TypeScript client in Chromium. It was a regression from the fixes for mutations [before pageshow](mutation-before-pageshow.md) and [before the first token](cached-mutation-runs-as-next-user.md), and is in no release.
- **Symptom:** The only user followed a link and went Back, online. A `visibilitychange` listener mutated, after a `setAuth` with the same function or with `sessionStorage` denied. The mutation failed with `unauthenticated` in 3 of 3 trials of each case.
- **Cause:** The client compared its session with the tab's on `resume`, and again on `pageshow`. An identity from `setAuth` had no `sessionId`, and a denied `sessionStorage` gives a new id each time. Both counted as a changed sign-in.
- **Fix:** The client compares them once for each return. Between `pagehide` and `pageshow`, `setAuth` records the tab's session.
- **Cost:** None known.
- **Test:** storage.test.ts, "a mutation that its only user makes before pageshow".
