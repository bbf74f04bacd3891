# The only client of an isolated server can stay for seconds if another server is isolated too

**Gone with the probes, which server leases replaced. Found by** an independent check of partitions.

**Symptom.** A partition leaves two of three servers with one of three storage nodes. With one TypeScript client on the first server,
10 of 48 pushes took over 2 s, the longest 6.7 s. With ten clients, or with only one server isolated, 0 of 16 did.

**Cause.** A server moves clients only after a probe has found a better server. It asks each connection for one probe a second
(`pickIntervals`), and the client probes a random other server. Each probe of an isolated server thus costs 1 s.

**Attempt.** With a probe interval of 200 ms, 0 of 16 pushes took over 2 s on real processes, the longest 1.73 s. It was not kept.
It only lowers the probability, and each client of a small, late server would open up to five sockets a second for a whole outage.
No time remained to test that with browsers or overloaded servers.

**Not tried.** Both clients could rotate through the servers. With several isolated servers, that needs the shorter interval as well.

**Test.** `TestKnownIssueProbesOfIsolatedServersMissThePushDeadline`.
