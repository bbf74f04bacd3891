# Mutations that needed a stalled region kept others on the same key waiting

**Found by.** Repeated runs of `TestRepliesEqualASerialExecution/stalled_region` on busy cores: 11 of 800 failed.

**How it showed.** A mutation that needed no stalled region failed at its timeout, with `conflict` or `outcome_unknown`. No reply was wrong.

**Cause.** Contended transactions that cannot form a group take turns on a key. A turn ends after 600 ms at the latest, in case its transaction is stuck.
That bound was for each transaction, so n queued transactions that needed the stalled region delayed all later ones by n × 600 ms.

**Fix.** A transaction whose turn starts while its last attempt needs a held key ends the turn at once. It waits for that key, as an abandoned run does, and then queues again.

**Rejected.** Ending the turn and continuing. If the contended key's own region failed over, the whole queue would then reserve the key at once.

**Cost.** Such a transaction loses its position in the queue, and passes admission again.

**Test.** `TestTransactionsThatNeedAHeldKeyGiveUpTheirTurns`: behind 40 such transactions, another commits within 1.5 s; it failed at its timeout of 10 s.
