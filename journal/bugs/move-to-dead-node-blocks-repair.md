# A `region move` to a dead node blocked the repair of its region

- **Found by** an independent test of the operator's tools.
- **Symptom.** Until the command's timeout of 30 minutes, the region was not repaired after the loss of another voter, and the dead node could not be decommissioned.
- **Cause.** A leader abandons an operation whose learner is down, but the command renewed it at each poll. A region with an operation is not repaired.
- **Fix.** The command sends nothing while a new voter is down, and names that node at its timeout. It fails if that store is replaced or decommissioned, as it did for a draining one.
- **Test.** `TestMoveToADeadNodeDoesNotBlockARepair`.
