# After an outage the database's time stayed behind, and functions trusted it

**Found by.** An independent trial of the documented app, and a review of the known issues.

**How it showed.** With a lifetime on any table, after 315 s without a majority or a stop of 6 minutes:

- A mutation accepted an offer 5 minutes after its due time.
- `export --at TIME` included commits from after that time.
- Pushes of milliseconds counted as 6 minutes late.

Conversely, a wrong step of under 5 minutes was followed, and without a lifetime any step, which could move the floor of requests into the future.

**Cause.** A new oracle leader had no measure of the outage, and so took it for a step of the clocks. It then knew that its time might be wrong, but told only `readset status`.

**Fix.** The voters [measure the outage](../oracle-clock.md#revision-a-lag-is-known-and-affects-answers). While a lag remains, the oracle's answers carry the quorum's time of day. A run whose validity ends
before that fails: the server checks each query, patch and mutation, and storage each commit. That includes the moment after an outage in which timestamps wait for a new ceiling.
`export --at` and `changes --from` refuse a time of day during a lag, or before its confirmation. Each segment of a continuous backup records the lag, so that `restore --at` can refuse too. The two metrics subtract the lag.

**Cost.** A peer batch has up to 10 more bytes. The journal of the oracle's clock has the other costs.

**Not fixed.** A backup that starts after the confirmation has since come to [record that skip](time-of-day-omits-commits.md). But nothing records a lag of under 5 minutes that a stop of all voters ends.

**Tests.** `TestGuardedClock`, `TestTimeIncludesAnOutageThatOneVoterOutlasts`, `TestUnconfirmedStepRefusesOnlyCommitsThatItCouldMakeLate`, `TestClocksThatStayAheadExpireNoLaterRequest`,
`TestMutationFailsWhileAnUnconfirmedStepCouldChangeIt`, `TestQueryIsStaleWhileAnUnconfirmedStepCouldChangeIt`, `TestExportRefusesATimeOfDayAtWhichTimestampsWereBehind`, `TestTimeOfDayIsRefusedWhereTimestampsWereBehind`.
Three tests that let time pass by a step of weeks now set `FollowsClockSteps`.
