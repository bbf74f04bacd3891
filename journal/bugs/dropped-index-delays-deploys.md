# A dropped index in a lost region delayed every deploy

**Found by** an independent test of deploys.

**Symptom.** After a deploy had dropped an index in a region without a majority, each later deploy took 10 s.

**Cause.** Each new catalog version read the dropped indexes to find the empty ones, and waited for that region. So did the background task, which
then deleted no other index, and took over a schema change late.

**Fix.** Both first probe the index with `TryTransact`, which fails at a stalled key. The task goes on to the next index.

**Rejected.** Remembering which indexes the server has emptied: a Go server publishes at its start, so the list would never shrink.

**Cost.** One more read for each batch of deletes. An index in a lost region still costs 0.4 s for each catalog version.

**Test.** `TestDroppedIndexInALostRegionDelaysNoDeployAndNoOtherDeletion`.
