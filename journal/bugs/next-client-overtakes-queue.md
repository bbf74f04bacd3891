# The client after `close()` overtook the stored queue

- **Found by:** an independent test of the clients.
- **Symptom:** The log was `[3,1,2]`.
- **Cause:** A closed client keeps its lock until its writes are done, and the next one took it for a running client.
- **Fix:** An outbox waits for the closing outboxes of its process whose queues it could restore.
- **Cost:** The next client waits for those writes.
- **Test:** storage.test.ts, "the next client waits for the writes of a closed one".
