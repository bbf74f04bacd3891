# An action's timers took quadratic time

- **Found by** an independent test of actions. 7038974d has it too.
- **Symptom.** An action that awaited 5,000 sleeps of under 1 s took 7.2, 7.7 and 9.0 s.
- **Cause.** Each event scanned all timers for the earliest.
- **Fix.** Timeouts and intervals each have a binary heap, by due time and then id, so the order is unchanged. A cleared timer leaves its heap at once, so its callback is freed. The same action takes 1.1 s in three runs.
- **Test.** `action-timers.test.ts`. Its model of the order also passes with the scan. Its 300,000 timers do not: 8,100 of them took 30 s of CPU.
