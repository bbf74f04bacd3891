# Design decisions

Each file has one problem, the options with their measurements, and what failed. It describes the code at the time of that decision;
the [manual](../README.md#documentation) describes the present. [bugs/](bugs/README.md) has a note for each bug.

- [Actions and variables](actions.md)
- [Telling a long path from a queue](admission-base.md)
- [Admission control on a subscription server](admission-control.md)
- [Affinity keys](affinity.md)
- [Aggregate indexes](aggregate-indexes.md)
- [The alternatives](alternatives.md)
- [Backup and restore](backup.md)
- [Baseline](baseline.md)
- [Batching on a storage node](batching.md)
- [Bloom filters for point reads](bloom-filters.md)
- [Backup, restore and import across key ranges](bulk-work.md)
- [One change log, for streams and continuous backup](change-log.md)
- [Long runs under faults](chaos.md)
- [Checking a real cluster from outside](checker.md)
- [The round trips of a contended claim](claim-round-trips.md)
- [Clicks in live lists](clicks-in-live-lists.md)
- [The parts of the storage client](client-components.md)
- [The memory of clients](client-memory.md)
- [One cluster version](cluster-version.md)
- [Reads beyond the block cache](cold-reads.md)
- [First runs on a cold cache](cold-resumes.md)
- [The collector and the tail latency of a server](collector-cost.md)
- [The commit path, change by change](commit-path.md)
- [Commit protocol: what a participant is, and who may abort](commit-protocol.md)
- [The first limits of a large cluster's commit rate](commit-rate.md)
- [Contended mutations](contended-mutations.md)
- [Any sign of a copy makes a store wait](copied-stores.md)
- [The cost of the bug fixes in the steady workload](cost-of-the-fixes.md)
- [A dashboard that shows the cluster, and knows when it is outdated](dashboard.md)
- [Deltas and resume tokens](deltas-and-resume.md)
- [Deltas of rows that repeat text](deltas-of-repeated-text.md)
- [What a deploy refuses](deploy-checks.md)
- [Design review](design-review.md)
- [Keeping the queries of a lost socket](detached-queries.md)
- [Elections without per-region timers](elections.md)
- [Runs of `chaos` and `hot` around the fixes to failover](failover-runs.md)
- [One fair queue](fair-queue.md)
- [Faults, herds and large data at `648f1272`](fault-and-herd-figures.md)
- [Operators of JavaScript on filters and ranges](filter-operators.md)
- [Latency, capacity and bulk jobs at `648f1272`](final-figures.md)
- [A subscription without a first result](first-result-timeout.md)
- [First runs without blocking](first-runs.md)
- [What a claim of the fleet waits for](fleet-claim-waits.md)
- [Scaling out to separate machines](fleet.md)
- [Freshness as a lease](freshness-lease.md)
- [Frontiers on the subscription server](frontiers.md)
- [Function kinds, admin endpoints and catalog keys](function-kinds.md)
- [Geospatial indexes](geospatial-indexes.md)
- [Only a deploy changes the Go version](go-deploys.md)
- [Servers that are slow, but not late](gradual-shedding.md)
- [Passes over a herd](herd-passes.md)
- [Tying an archive to one history](history-marks.md)
- [Hot writes with different results](hot-writes.md)
- [The cost of an idle node](idle-cost.md)
- [Refusing ambiguous files](import.md)
- [Index kinds: unique, nested, array, and sets in a range](index-kinds.md)
- [Measuring capacity, overload and slow nodes](instruments.md)
- [The oracle publishes the change feed](intent-feed.md)
- [The interval index](interval-index.md)
- [Iterating while writing](iteration.md)
- [Failed, long and recurring jobs](jobs.md)
- [Large results on slow links](large-downloads.md)
- [Large regions](large-regions.md)
- [Large runs and large bundles](large-runs.md)
- [Latency and herds after large regions, request homes and patching](latency-and-herd-runs.md)
- [Telling a torn frame of the write-ahead log from a corrupt one](log-corruption.md)
- [Queries and groups beside a region without a majority](lost-regions.md)
- [A server that takes over another's clients](mass-resume.md)
- [Measuring the commit path without timed batches](measurements.md)
- [One memory budget for each process](memory-budget.md)
- [A guard that measures the whole process](memory-guard.md)
- [The memory of writes, and what else grows with input](memory-of-writes.md)
- [Merging regions](merges.md)
- [A minimum interval for a subscription](min-interval.md)
- [Model checking the intent feed](model.md)
- [The retry loop of mutations as a state machine](mutation-state-machine.md)
- [The app names the user, and a stored queue has a real lock](named-user-and-locked-queue.md)
- [The TypeScript client's mutation queue](offline-mutations.md)
- [Detecting an empty or old disk](old-disks.md)
- [One sync for an append to the log](one-sync.md)
- [Certificates, alerts and units](operations.md)
- [The oracle's clock, once rows expire](oracle-clock.md)
- [Relays between a large cluster and its oracle](oracle-relays.md)
- [Overload that does not feed itself](overload.md)
- [Patching results](patching.md)
- [Placement](placement.md)
- [Settings of a node's process](process-settings.md)
- [Processors that follow the idle cores](processor-count.md)
- [Checking the promises of the other interfaces](promise-check.md)
- [The push path](pushes.md)
- [The range cache](range-cache.md)
- [Rate limits, and measuring each function](rate-limits.md)
- [The checks after the last fixes](release-checks.md)
- [Replaced tests](replaced-tests.md)
- [Where the request record lives](request-records.md)
- [The cost of a re-run](rerun-cost.md)
- [Scheduling re-runs](rerun-scheduling.md)
- [Resolved timestamps: rounds on demand, confirmed per pair of nodes](resolved-timestamps.md)
- [The serial steps of a mass resume](resume-steps.md)
- [A dropped packet between nodes](retransmission-timeout.md)
- [Rounds in the gateway](rounds.md)
- [Row format and the Go function path](rows-and-go-api.md)
- [One queue for a process's work](run-queue.md)
- [What counts as a function's running time](running-time.md)
- [Safety review](safety-review.md)
- [Where a claim waits on saturated cores](saturated-cores.md)
- [Online schema changes and scheduled mutations](schema-changes.md)
- [Search indexes](search-indexes.md)
- [Failover by server leases](server-leases.md)
- [The server's profile after patching](server-profile.md)
- [Shapes beyond the benchmark](shapes.md)
- [Clients that share a link](shared-links.md)
- [Leaving a silent server](silent-servers.md)
- [Bugs found by the simulation](simulation-findings.md)
- [Deterministic simulation](simulation.md)
- [Leaders avoid slow stores](slow-leaders.md)
- [Timeouts on slow paths](slow-paths.md)
- [Moving clients off a slow server](slow-servers.md)
- [What rose in the soak](soak.md)
- [Moves that cannot feed themselves](stable-moves.md)
- [Clients whose machine stalls](stalled-clients.md)
- [What a commit costs a storage node](storage-cpu.md)
- [Stored results, and the previous value](stored-results.md)
- [Shared subqueries](subqueries.md)
- [Patches through subqueries](subquery-patches.md)
- [Changing the terms of stored search indexes](term-formats.md)
- [Time in the read set, and expiry](time-and-expiry.md)
- [Time zones and locales in TypeScript functions](time-zones.md)
- [How many timestamp requests a store has in flight](timestamp-requests.md)
- [The transport between nodes](transport.md)
- [The TypeScript client](typescript-client.md)
- [Cheaper joins in TypeScript](typescript-joins.md)
- [Running TypeScript functions fast](typescript-runtime.md)
- [Traces of TypeScript queries](typescript-traces.md)
- [What a server pays for the commits that it does not read](unread-commits.md)
- [What the TypeScript runtime does not support fails the run](unsupported-javascript.md)
- [What cannot be verified is refused](unverifiable-input.md)
- [Where the time goes](where-the-time-goes.md)
- [Which voters confirm a timestamp](witnesses.md)
