# A short step of the clocks expired every request

**Found by.** An independent test of clock faults.

**How it showed.** Two of three storage clocks were 30 days ahead for 2 s. From the next sweep on, every new mutation got `request_expired`, also in a restored backup.

**Cause.** The floor of requests followed the oracle and the newest request. Timestamps never go back, and internal transactions date their requests by
them, so both stayed ahead. A floor never falls.

**Fix.** The leader's time of day, at both ends of the period, bounds the floor too. The floor also rises only to just above the newest record that it
deletes, so it stays in the past even if all those clocks are ahead.

**Cost.** Up to 512 seeks in each sweep of a region of records. Clocks that stay ahead across two sweeps still expire the existing records early, and clocks
that stay ahead for longer than the retention still move the floor into the future.

**Not fixed.** A floor that 9c81c87 has already raised stays, and refuses every mutation until its time has come. The records below it are
deleted, and nothing says which times they had. A lower floor could thus let a retry run again. Refusing ids that are dated ahead would only postpone that
until their time has come.

A restore used to copy such a floor, and so built a cluster that took no mutation. It now refuses the backup, and lowers the floor with `--allow-repeated-requests`, which accepts exactly that risk.

The oracle has since stopped [following such a step](time-stays-behind.md) in a running cluster.

**Tests.** `TestClockStepExpiresNoLaterRequest`, `TestRestoreLeavesNoRequestFloorInTheFuture`, `TestKnownIssueRequestFloorInTheFutureStays`.
