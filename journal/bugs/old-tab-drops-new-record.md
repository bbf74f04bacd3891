# A tab of 9c81c87 dropped a mutation that a newer tab had stored

- **Found by:** running both clients on one storage against a cluster.
- **Symptom:** A mutation that had waited 30 hours, and was never sent, ended with `outcome_unknown` in the old client. Each client alone committed it.
- **Cause:** A record now has a request id from the time of `mutate`. The old client takes that for the caller's, and sends it although it has expired.
  By its source, it also ignores claims and `unconfirmedSessionId`.
- **Fix:** New records are under `readset/2/`, which the old client does not list. The new client restores both prefixes.
- **Rejected:** Another field for the initial id. In a full storage the removal of a marker publishes that id, so the old client would run the mutation again under its own.
- **Cost:** An old tab does not take over the queue of a new one. After a downgrade of the client, such mutations stay stored until a new client opens.
- **Test:** storage.test.ts, "a client of format version 1 finds none of the records", and "format version 1 is restored".
