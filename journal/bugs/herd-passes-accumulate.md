# The passes of a herd accumulated, and hid changes without a stale notice

**Found by** an independent test of the fixes to [stale notices](late-result-without-stale.md) and [herds](herd-misses-two-seconds.md), which had made it worse.

**Symptom.** 16,000 queries on a server with two cores each read a subset of 8 rows, which get 1,200 writes a second. Results were up to 22.8 s late without `stale`, and the server grew from 0.2 to 4.4 GB in 25 s.
With 9c81c87 it was 2.6 s and 0.6 GB in 15 s.

**Cause.** A herd kept a list of queries for each write, unless it equalled the last. Passes had become tasks that did not wait for each other, and sorted every list. The staleness monitor does not see a query
until its pass has scheduled it, and the newest change was behind that whole backlog.

**Fix.** Each query records the oldest and the newest change that await a pass, and is in one pass at a time. The work and memory of all passes are thus bounded by the number of queries.
In three runs of the same load, every push came within 1.8 s, a push or `stale` within 1.51 s, and the server stayed below 0.35 GB.

**Rejected.** One pass at a time for each herd: writes that mark very different numbers of queries form new herds, so that bounds nothing.

**Cost.** A query has 16 more bytes.

**Test.** `TestWritesToSeveralHotRowsShareAPass`.
