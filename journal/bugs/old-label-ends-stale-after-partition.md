# After a partition, an old label ended `stale` for up to 240 ms

- **Found by** an independent check of a record of clients' requests, in 7 of 80 partitions. A label that was up to several seconds old counted as current for 100 to 240 ms. Every value was exact at its label.
- **Cause.** A query that waits during a partition gets its old label as soon as its frontier or its read arrives. That can be before the rest of the feed, and before the monitor has seen an answer of the oracle. [The notice behind a result](outdated-result-ends-stale.md) needed a known later change, which was still in the feed. The check at the end of a refresh is skipped without an oracle, since it would mark fresh results too. The notice thus waited for the monitor's next check.
- **Fix.** While the monitor lacks an answer of the oracle, a notice follows each result, and the monitor sends a new label once the query can advance. Two kinds of label are known to be fresh and get no notice: one at or above the answer to a probe sent less than 1.5 s ago, and any label of a subscription that started less than 1.5 s ago. Nothing changes while the oracle answers.
- **Not built.** Comparing the label with the server's newest stamp: delayed frames can leave that stamp as old as the label.
- **Cost.** One atomic load for each chunk of a fan-out. After an outage, a fresh result that precedes the probe's answer stays stale until the monitor has seen that answer, as an idle subscription does. In two simultaneous runs of 4 minutes, clients recorded 10,501 notices with the fix and 7,935 without. Another run without it recorded 5,966 in 3 minutes.
- **On real processes,** with the same checker, which counts intervals of 100 ms or more: 4 of 73 partitions without the fix, and 0 of 133 with it.
- **Tests.** `TestLabelFromBeforeAPartitionDoesNotEndStaleness` and `TestFreshLabelAfterAnOracleOutageIsNotStale` in `internal/server/scheduler`.
