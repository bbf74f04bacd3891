# After the loss of a zone, clients resumed after 6 to 9 s

- **Found by:** an independent check of client histories under faults.
- **Symptom:** With 4 of 12 servers silent, 14 of 150 clients had neither the push nor a stale mark within 2 s, and resumed late.
- **Cause:** That of two-silent-servers.md.
- **Fix:** The same, with the earlier stale mark of slow-path-delays-stale.md.
- **Cost:** See those entries.
- **Test:** `TestClientPassesAZoneOfSilentServers`.
