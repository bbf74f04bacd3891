# A server that outlived a rollback of all stores answered from the discarded history

**Found by** an independent test of the core on processes.

**Symptom.** All storage nodes restarted on earlier copies while a server ran on. It returned a discarded value at a fresh label, and a mutation that read that value deleted the wrong index entry.
Until the Raft terms had reached those that it remembered, it answered nothing.

**Cause.** A cluster id, a Raft term and a timestamp do not identify a history. The server saw at most a gap in its feed, in which the leaders had no commits.

**Fix.** A leader of the oracle logs a unique id (its random boot id plus its Raft term) with its first ceiling, and the system region keeps the last 32 with the ceilings above which they issued. A frame of the feed has that list whenever the request named
another last id, and so has each description of the cluster. A server exits if the list lacks its own last term, or if the next term starts below the server's position. Its supervisor starts it again.

**Rejected.**

- A new cluster-wide id whenever all stores start as copies. It misses restored block snapshots, and stops the servers after a mere move of all nodes.
- Recording the timestamps that an outage has skipped. A guarded clock skips none.
- Resetting the server in place. Its cache, catalog, routes, terms and clock would each need a reset.

**Limits.** A server that has missed 32 elections of the oracle cannot tell, and continues. So does one whose cluster lost writes of some regions only, through `cluster adopt --assume-current`.

**Cost.** A new cluster version, and up to 32 pairs of numbers in the description of the cluster.

**Tests.** `TestOnlyAnotherHistoryDiscardsTerms`. The scenario `rollback` fails in 32 of 60 seeds if only descriptions are checked (breakage `frames-cross-rollback`). In every other scenario, an exit fails the run.
