# Two archives with equal names shared one hold

- **Found:** An independent test of backups. The log of the stopped one had a gap after 140 s.
- **Cause:** The id of the hold was a hash of the name, which has neither the machine nor the endpoint.
- **Fix:** The id is random, and each file passes it on. The marker cannot hold it, since no file is ever replaced, and archives of 7038974d have a marker.
- **Test:** `TestEachArchiveHasAHoldOfItsOwn`.
