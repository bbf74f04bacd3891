# A hot write delays its bystanders on the fleet (open)

- **Found by** [the runs of the fleet](../where-the-time-goes.md#pushed-further). Beside a write that changed 200,000 different results, other pushes had a p99 of 303 ms, and 729 on the busiest hosts. The bound is 250, and they had 159 without the herd.
- **Not the cause.** The fair queue. One server's herd of 16,667 patches ran on four simulated processors, with each patch taking the 100 µs that it takes during a collection. A bystander's mutation and its re-run then waited 6.5 ms
  together, which is one job of the herd each.
- **Cause,** as far as [the fleet's samples](../herd-passes.md#on-the-fleet) show it. Each patch copies its whole result, 75 MB for a server. A collection ran in a third of the passes, and mutations then queued for up to 180 ms.
- **Not fixed.** A result would have to be a base and its edits, in the scheduler, the patcher, the gateway and the accounting of memory. That was not attempted, and only the fleet could show its gain.
- **Test.** `TestBystandersWaitForOneJobOfAHerdThatIsBehindItsSchedule`. `TestKnownIssuePatchesOfAHerdCopyWholeResults` is expected to fail; it shows the copies, and not the delay.
