# A Go version that was replaced 101 upgrades ago became current again

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. Release 9c81c87 has the bug too.
- **Symptom.** After 101 upgrades, the first version started without `--rollback`, and the servers of the latest answered `unavailable`.
- **Cause.** The record lists only 100 retired versions, and nothing else stored the others.
- **Fix.** The transaction that removes retired versions from the key of start times writes a tombstone key for each. An inactive version with a tombstone needs `--rollback`.
  Versions that 9c81c87 has already dropped from its list are stored nowhere, and still count as new.
- **Rejected.** An unbounded list: its value would reach the size limit and block all upgrades, and 9c81c87 truncates the one in the record.
- **Cost.** One key for each retired version, never deleted. The first start of a version writes up to 100 of them, and each attempt to propose reads one more key.
- **Test.** `TestVersionStaysReplacedAfterTheRecordDropsIt`. With separate processes, the first version is now refused after 101 upgrades.
