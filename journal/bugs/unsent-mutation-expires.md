# A mutation that was never sent expired

- **Found by:** an independent test of the clients.
- **Symptom:** A queued, stored mutation ended with `outcome_unknown` after a day offline.
- **Cause:** The connection closed during the write of its request id, and the unused id aged.
- **Fix:** A disconnect or `close()` takes back the ids that the client has not sent.
- **Cost:** One more write for each such mutation. A page that dies during the write still leaves a record that may have been
  sent, and is listed so.
- **Test:** storage.test.ts, "a mutation whose connection closes during the write of its request id".
