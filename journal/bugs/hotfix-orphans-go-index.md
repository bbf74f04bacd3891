# After a hotfix during a Go index build, no bundle could be deployed

- **Found:** An independent test of other tests' leads.
- **Cause:** The active table kept the new index, and a bundle was compared with that table, not with the Go app.
- **Fix:** A bundle may declare a shared table as the active Go app does.
- **Test:** `TestBundleMayOmitTheIndexThatAHotfixOfTheGoAppLeft`.
