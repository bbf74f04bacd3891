# Many regions on busy cores caused an election storm

**Found by** a split to 20,000 regions on four nodes with 1.2 cores each. Mutations stopped for five minutes, during 300,000 new leaderships.

**Cause.** Four kinds of work grew with the number of regions and had no bound. Each made a node slower, and a slow node causes more of all four.

| Work | Before | Now |
|---|---|---|
| Campaigns, and the transfers of a node that sheds its leaderships | All regions at once | 512 at once, then 16 for each 25 ms tick. The system region never waits, and regions with a commit in the last minute go first |
| Store reports | Whole, every 100 ms, while unacknowledged | At most 1,024 entries. Changes wait for the acknowledgement, or 500 ms. The base is dropped after 0.5 s for each 1,024 replicas |
| Updates of routes | One for each change | At most 50,000 replicas visited a second |
| Plans | Every 200 ms | At most 40,000 regions visited a second |

The tokens for elections are added by a job in the regions' own queue. A node with a backlog thus skips ticks, which is the backoff, and needs no measure of load. A region whose
leader returns while it waits never campaigns.

**Measured** on four nodes that share two cores, with 200 commits offered a second for 75 s. The cluster splits to 20,000 regions, and one node is killed after 47 s.

| | Before, two runs | After, two runs |
|---|---|---|
| Seconds with fewer than 10 commits | 22; 1 | 0; 0 |
| Time of the split | Over 73 s; 48 s | 39 s; 32 s |
| Largest resident memory, of two samples a run | 2.1; 1.2 GB | 0.8; 0.7 GB |

The four bounds were not measured separately.

**Rejected.** A bound on the campaigns in progress adapts by itself, but keeps the cores saturated, and every commit would wait behind that many elections.

**Cost.** With 5,000 leaders on a dead node and three survivors, the last idle region has a leader about 2 s later. Such a node also hands over only 2,400 leaderships within the default `--drain-timeout`.

**Tests.** `TestCampaignsAreBoundedAndActiveRegionsGoFirst`, `TestReportsOfManyReplicasAreBoundedAndConvergeBesideASlowLeader`.
