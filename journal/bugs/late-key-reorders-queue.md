# A mutation that could not be stored ran after a later one

- **Found by:** a reading of `#insertRestored`.
- **Symptom:** Without Web Locks, the first restore failed and the second succeeded. A client's calls b and c, one made during each, were sent as c, b.
- **Cause:** A mutation got its position together with its key, which is refused after a failed restore. It then sorted last when the stored queue was merged.
- **Fix:** The position is allocated first, and kept when the write fails.
- **Cost:** None.
- **Test:** claims.test.ts, "a mutation keeps its position".
