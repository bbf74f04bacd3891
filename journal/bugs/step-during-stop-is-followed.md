# A step of the clocks during a stop of all voters was followed (partly open)

- **Found by** a review of the known issues.
- **Symptom.** The storage clocks stepped 4 minutes ahead while all voters of the system region were stopped. Timestamps followed, so rows expired that much early. Without a lifetime any step was followed.
- **Cause.** The voters [measure an outage](../oracle-clock.md#revision-a-lag-is-known-and-affects-answers) with the monotonic clocks of their processes, which ended with them.
- **Fix.** On Linux a node writes the id of the kernel's boot, and its measured time less `CLOCK_BOOTTIME`, to the file `measured-time`. The next process of that boot continues the measurement. So the stop is followed
  however long it was, and the step is not. Earlier releases ignore the file.
- **Cost.** A right step of over 10 s during such a stop, or a pause of the virtual machine, now needs a confirmation once rows expire, as it does while the nodes run.
- **Second fix: other stores.** If no voter has a measurement, the oracle takes that of any store which heard it within 10 s of its ceiling. A starting voter contacts every store, and each batch already has the measurement.
  An older measurement may have missed a correction: without that rule, one that was an hour ahead let a step of an hour pass. A stop of over 5 minutes that such a store has measured now needs no confirmation.
- **Not built: servers as witnesses.** The oracle has to decide before its first timestamp, and cannot wait for servers, whose leases it could only read with one. A server that reconnects late would change nothing, so the outcome would be a race.
- **No fix is possible from storage after a reboot of every storage machine.** Compare a stop of 4 minutes with a stop of 10 s during which the clocks step ahead by 3 minutes and 50 s. In both, the nodes start with the same disks,
  the same time of day and new boots, so they must act alike. If they follow, the second case expires rows early. If they wait for a confirmation, every power cut of over 10 s stops all jobs,
  and all functions that ask about that time, until an operator comes. Only an outside clock could tell the cases apart, and a power cut leaves none.
  The limit of 5 minutes bounds the error of the first choice. `TestKnownIssueStepDuringAStopOfAllVotersIsFollowed` shows it.
- **Checked again: let expiry advance only by measured time.** Timestamps and jobs would follow the clocks, and expiry would stay behind by the unmeasured stop. But take a row that expires 2 minutes into the stop.
  After the true stop it must be absent, and after the step it must be present, so either answer is wrong in one case, and the first case is the common one. Only a refusal is right in both. Waiting does not end
  it: the two cases stay 3 minutes and 50 s apart, so the rows in doubt change, but some always are. It ends only when someone corrects or confirms the clocks, which is the operator's step again.
- **Test.** `TestClockStepDuringAStopWithoutARebootAwaitsConfirmation`, `TestStepDuringAMeasuredStopOfAllVotersIsNotFollowed`, `TestClockFileMeasuresAStopWithinOneBoot`, `TestStoreThatOutlastsARebootOfAllVotersMeasuresTheStop`.
