# Two hot regions can keep one leader while a store leads none

**Found by** running `TestSequentialStreamsSpreadOverNodes` with other seeds: 2 of 24 ended with four leaders for five hot regions.

**Cause.** The planner makes single moves that relieve a store. In both runs each store had three hot replicas, so no copy relieved one, and the store that
led no hot region was a voter of neither region of the store that led two. The way out is two transfers of leadership, of which the first gains nothing.

**Fix.** The cluster version changed the timing, and shifted the test's own seed into this case; 3 of 24 seeds had it by then. The planner now also tries pairs of
transfers among the hot regions that no single move helps. It tries no longer chains.

**Test.** `TestHotLeadersSpreadThroughAPairOfTransfers`, with the layout of one of those runs.
