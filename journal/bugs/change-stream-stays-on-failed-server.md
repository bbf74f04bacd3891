# `readset changes` stayed on a failed server for two minutes

- **Found:** An independent test behind the documented proxies. A stream printed nothing for 120 s after its server's machine had failed, and for 30 to 63 s after that server was cut off from storage.
- **Cause:** The command had the idle timeout of an import, although a stream has a line each second.
- **Fix:** After its first line it resumes after 3 s of silence, and an isolated server refuses new streams. The same test then had 3.0 to 3.5 s.
  A stream is also silent while it waits for storage, so the timeout doubles at each use, until a response advances after two minutes. A fixed timeout would never let a slow read end.
- **Cost:** While storage is slow, a stream reconnects a few times, and its abandoned requests count against the server's 16 streams for up to 30 s.
- **Test:** `TestSilentChangeStreamIsResumedWithAGrowingTimeout`.
