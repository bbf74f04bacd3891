# A Node.js process loses its queued mutations when it ends (an assumption)

- **Found by:** a review of the client's documented limits.
- **Symptom:** A mutation that waits for a connection is gone after a restart. Its promise never resolved, and `isStored` was false.
- **Cause:** The default `storage` in Node is `null`.
- **Failed attempt:** A default storage of files in a fixed directory. A script queued a mutation offline and called `close()`, which
  then rejected it with `outcome_unknown` instead of `closed`. An unrelated client that only ran a query then committed that mutation.
  A browser scopes storage to an origin, but nothing tells Node which process continues which: one working directory or entry point
  serves many runs, and a container has none that lasts. So that default makes stopped programs write, later and unasked.
- **Remedy:** A program that needs a durable queue passes a `storage`.
- **Test:** storage.test.ts, "known issue, expected to fail: in Node".
- **Now an assumption:** The [guarantees](../../docs/guarantees.md#assumptions) exclude a mutation that is only in memory. The behavior is unchanged, and that test is gone.
