# A storage that began to fail blocked the queue

- **Found by:** an independent test of the clients.
- **Symptom:** A stored mutation and all later ones never settled.
- **Cause:** Its record could be neither given a request id nor removed, and the queue waited for that without a limit.
- **Fix:** After five retries, a second apart, the mutation ends with `outcome_unknown` and stays stored for the next client.
- **Rejected:** Sending it from memory: the next client would send the record under a second id.
- **Cost:** That mutation runs after later ones.
- **Test:** storage.test.ts, "a stored mutation that can be neither updated nor removed".
