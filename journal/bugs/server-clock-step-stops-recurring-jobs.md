# One server's clock stopped a recurring job on all servers

**Found by** an independent check: after a server's clock was an hour ahead for 3 s, a job with a 1 s interval was due in an hour.

**Cause.** The due times of occurrences and retries came from the clock of one server, and nothing lowered them.

**Fix.** For those, and for `job retry`, the server's clock counts only up to 1 s beyond the transaction's stamp, which follows a
quorum of the storage nodes' clocks. The same time decides whether such a job is due; otherwise the server would run an hour of
occurrences at once.

**Cost.** If most storage nodes' clocks are behind, occurrences and retries are late by that much, less 1 s. A step of all clocks
together, as under `readset dev`, still moves due times, as it moves timestamps.

**Test.** `TestServerClockThatIsAheadStoresNoLateDueTime`.
