# `node decommission` approved a node that had rejoined as a new store

**Found by.** An independent test of membership changes.

**How it showed.** The node restarted with an empty disk during the command, and received replicas. The command said to delete its data directory.

**Cause.** The command followed the old store id, and took its absence for success.

**Fix.** `node drain` and `node decommission` fail once the store is replaced.

**Cost.** The operator runs the command again.

**Test.** `TestNewStoreAtTheAddressEndsTheWaitWithAnError`.
