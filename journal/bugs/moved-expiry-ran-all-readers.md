# All readers of a row ran at its former expiry

- **Found by:** an independent test of patching.
- **Symptom:** With a heartbeat that kept moving the expiry of a row, each of 6,000 patched queries ran once in each lifetime, and pushes took up to 5
  s on 3 busy cores.
- **Cause:** A patch could only lower the validity of a result, and no result was patched beyond its validity.
- **Fix:** The clock of a run records whether it has asked about a future instant. If not, a refresh at the end of the validity compares every read,
  which finds the rows that have expired and the next expiry. A run that awaits an instant, itself or in a subquery, still runs at the earlier of the
  two.
- **Result:** 180,000 patches and no run in the same test.
- **Test:** `TestMovedExpiryNeedsNoRun`.
