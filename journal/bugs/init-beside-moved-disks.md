# `cluster init` created a second cluster beside moved disks

**Found by** an independent test of the operator's tools. With one node of a cluster down, the other two disks started at new addresses beside an empty node, and `cluster init` bootstrapped that node.

**Cause.** A disk at a new address answers as an empty one until a seed confirms its cluster, so that a mixed-up volume misleads no server. The command got that answer too.

**Fix.** Such a store names its cluster when a command proposes a founder to it, which only `cluster init` does.

**Cost.** A mixed-up volume among the seeds now makes the command fail, with the node's address and cluster.

**Test.** `TestBootstrapIsRefusedBesideDisksAtNewAddresses`.
