# After a deploy, a query waited for a lost region that only its old code read

- **Found by** an independent test of the subscription server.
- **Symptom.** No result in 20 s, and `unavailable` for one-shot queries with the same arguments.
- **Cause.** A parked query was run again only after a commit to its read set.
- **Fix.** Also after a change of the catalog version. If its function is unchanged, it stays parked and keeps its label.
- **Cost.** After a deploy, each parked query looks up its function every 500 ms.
- **Tests.** `TestDeployRerunsAQueryThatWaitsForALostRegion` in `internal/server/scheduler`.
