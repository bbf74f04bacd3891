# One node with another cluster's disk captured servers

**Found by.** An independent test of the operator's tools.

**How it showed.** After two volumes were swapped, 5 of 12 servers answered from, and committed to, the other cluster.

**Cause.** A process kept the cluster of the first seed that answered. A storage node never compared its disk with its `--join`.

**Fix.** `discovery.Vote` chooses the cluster for clients and nodes alike. A node whose disk loses the vote exits. A disk at a new address serves
nothing until a seed confirms its cluster.

**Other options.** A plain majority of the seeds would keep servers from starting when two of three seeds of a large, healthy cluster are down.

**Cost.** Without answers from most seeds, a start waits 0.5 s. If most seeds are silent and the cluster does not list their addresses, the process
waits for them.

**Test.** `TestNodeWithTheDiskOfAnotherClusterStopsAndMisleadsNoClient`, `TestWinnerDoesNotDependOnWhichSeedAnswersFirst`.
