# A longer lifetime brought back rows that had expired

- **Found by** an independent test of the operator's tools, without a fault. About one row expired each millisecond during a deploy.
- **Symptom.** 8 of 10 deploys left duplicates in a unique index, and after 6 a row existed although its delete had been acknowledged.
- **Cause.** The extension time was the catalog version, a timestamp from before the commit of its record. Until the activation, 10 to 30 ms later, functions saw the rows that expired meanwhile as absent. The new version then counted them as live.
- **Fix.** Such a version is 100 ms ahead of its stamp, and is activated exactly at that timestamp. The oracle refuses if it has passed it, issues nothing above it until the entry is applied, and then skips to it.
  After a refusal the server writes another record, with twice the lead. The entry and the record keep their formats, and a continuous backup lists the activation at that timestamp.
- **Rejected, by argument.**

  | Option | Why not |
  |---|---|
  | Store the activation's timestamp in a second version | The runs between the two versions need it already |
  | Let the first server that loads the version commit it | Loading a catalog would need a write, and so the majority of its region |
  | A fixed margin without a check | A failover or a paused server outlasts it |
  | A margin above the ceiling, without a skip | Rows that expire up to 2 s after the activation would be lost |

- **Cost.** At such a deploy, timestamps stand still for one Raft commit, and then skip by up to 100 ms, or after refusals by up to 1 s, as at a failover. A new field of the request joins the unreleased cluster version that longer lifetimes need.
- **Test.** `TestLongerLifetimeRevivesNoRowThatExpiredBeforeItsActivation`, `TestActivationOfALongerLifetimeIsListedAboveItsExtensionTime`, `TestNextOracleStartsAboveAnExactActivation`, `TestRefusedExactActivationHoldsNoTimestamp`.
  `TestExactActivationSeparatesTheStampsOfTwoVersions` simulates lost entries and failovers, and catches an oracle without the bound or without the skip.
