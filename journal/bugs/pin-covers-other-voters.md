# A pin kept voters that no operator had chosen

**Found by** moves within a zone on six nodes, followed by outages long enough for repair. 17 of 40 regions kept two voters in one zone 90 s after all nodes were back.

**Cause.** A pin was only an expiry time, so it covered whichever voters the region had. It ended if a leader happened to receive an automatic operation and
committed a separate command for that, and each `region move --leader` renewed it for the voters of that moment.

**Fix.** The pin names the stores of the move, and counts only while the region is on them. The choice of voters has its own expiry, which a move of the
leader keeps. The command that ended a pin is gone.

**Cost.** A pin that an earlier release set only stops balancing, for its remaining minutes.

**Tests.** `TestMoveOfTheLeaderDoesNotRenewAChoiceOfVoters` failed before. No simulated schedule made a pin outlive a repair, so that half is covered
by the rule, in `TestPinCoversOnlyTheChosenVotersForItsDuration`.
