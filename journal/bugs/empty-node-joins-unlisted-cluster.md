# A cluster captured empty nodes through a retired address

**Found by.** An independent test of the operator's tools.

**How it showed.** Three new nodes, one at a decommissioned node's address, joined the old cluster.

**Cause.** An empty store accepted a description from any sender, and the old cluster kept sending to that address.

**Fix.** An empty store takes only answers to its own queries of `--join`.

**Cost.** An empty node without `--join` joins nothing, even at the address of a member.

**Test.** `TestEmptyNodeIgnoresAClusterThatItsSeedsDoNotName`.
