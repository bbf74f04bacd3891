# A starting server needed the majority of the catalog's region

- **Found by** a safety review.
- **Symptom.** While that region had no majority, a server that started or saw a deploy answered no query, even of healthy regions. Running servers were not affected.
- **Cause.** The schema and the code are stored only there, and storage had no read without a leader.
- **Fix.** The key of a record has its version, and that of a chunk the hash of its bundle, so each only ever has one value. A store keeps only committed values. While the region has no leader, the server therefore asks every
  storage node (`ReadImmutable`, from cluster version 23), and any that has the value answers. Only a leader reports a key as absent, so a replica that lags causes no wrong answer. With six real nodes, of which two of the region's
  three were killed, a new server answered its first query after 0.3 s; with 7038974d it answered none.
- **Rejected.** Keeping records of 4 MiB and bundles of 24 MiB in the system region is a new stored format, and would put large Raft entries in front of every timestamp. Servers have no durable state, and do not reach each other.
- **Cost.** One message to each node, and one answer from each replica, for a record and for each MiB of a bundle. Each first waits 50 ms for a leader.
- **Remaining.** Some reachable replica must have applied the deploy. One that has lost power within 10 s of it may have lost its commit index. No fix of this was attempted: it needs a copy of the catalog outside its region, as rejected above.
- **Simulation.** Two writers propose different values for each record, in transactions of two regions, while three clients read and old records are deleted. 200 seeds each of `catalog-under-overlapping`, `catalog-under-changes`
  and `catalog-without-majority` passed. They catch a store that reports a record as absent on the second seed, and one that answers from a prepare on the 74th.
- **Test.** `TestImmutableKeyIsReadFromTheLastReplicaOfItsRegion` and `TestStartingServerNeedsNoMajorityOfTheCatalogsRegion`. `TestKnownIssueStartingServerNeedsAReplicaOfTheCatalog` is expected to fail.
