# No server took over a backfill after clocks were set back

- **Found by** an independent test of clock steps.
- **Symptom.** With the clocks of storage set back by 10 minutes, a backfill whose server was killed stood still.
- **Cause.** The takeover delay was measured in timestamps, which then hardly advance.
- **Fix.** Each server measures on its monotonic clock how long it has seen no progress.
- **Cost.** A server that has just started waits the whole 3 s.
- **Test.** `TestBackfillIsTakenOverWhileTimestampsStandStill`.
