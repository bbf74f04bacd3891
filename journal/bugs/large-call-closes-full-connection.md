# A large call closes a connection that is full of subscriptions (open)

- **Found:** A review of the memory limits, then shown on real processes. With `--client-memory 256MiB`, 72 subscriptions of 900 kB and an upload of 4 MB/s, a mutation of 10 MB closed its socket 8 times in 30 s, and stayed pending.
  Without the subscriptions it committed. On a fast link it closed the socket once, and then arrived before the results.
- **Cause:** A message that is still arriving is charged 3 times its bytes, and a refusal closes the connection, since the message's id is unknown. A charge must leave as much free as its caller and its connection hold together.
  Beside subscriptions of a quarter of `--client-memory`, that allows a message of about a thirty-sixth. From 576 MiB on, every message fits, unless other connections hold memory too.
- **Weighed, not built:** Leaving the connection's subscriptions out of the charge for input, or discarding the message and refusing only its id. Either saves the socket. But the parsed call is charged 5 times its bytes, and the caller's share
  refuses it from nearly the same size on, as `overloaded`, so it would still be retried without end. A fix has to change the share, which protects the other callers, or make that refusal final.
- **Test:** `TestKnownIssueLargeCallNeverFitsBesideLargeSubscriptions`.
