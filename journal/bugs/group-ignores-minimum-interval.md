# A group of slow queries ignored its minimum interval

- **Found by:** an independent test of patching.
- **Symptom:** Two queries of about 100 ms with `minIntervalMs: 5000` changed 45 times in 20 s, and ran without pause.
- **Cause:** A barrier refreshed the other member at the server's recent stamp, which had passed the barrier. That result started the next barrier, and so on.
- **Fix:** Within its interval, a query is refreshed at the stamp that its waiting members require, and no later.
- **Test:** `TestBarriersOfSlowMembersKeepTheMinInterval` had 34 changes in three intervals without the fix.
