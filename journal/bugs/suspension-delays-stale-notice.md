# After a suspension, listeners learned late that their result was stale

- **Found:** An independent test that suspended a Node.js client whose monotonic clock omitted that time. With a `maxStalenessMs` of 20,000, the listener's state stayed fresh for 9.5 s after the wake, in 2 of 2 runs.
- **Cause:** Only a timer for the rest of the lease, or a line from the server, reported a lapse, and timers stand still during a suspension. The Go client had the same timer.
- **Fix:** Both clients check the lease at least once a second. That sends no packet.
- **Cost:** One timer event a second while connected.
- **Tests:** `lease.test.ts`, `TestCallbackIsToldThatASuspensionHasEndedALongLease`.
