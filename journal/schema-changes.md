# Online schema changes and scheduled mutations

## Checking a schema against concurrent writers

A deploy must not leave a row that violates its schema, though the old code keeps writing while the rows are checked.
Activating a catalog version is a compare-and-swap in the oracle, not a transaction, so it cannot depend on a read.

| Option | Outcome |
|---|---|
| Check at a snapshot, then activate | Wrong: misses the writes in between |
| Enforce both schemas during the check | Correct, but a mistaken deploy, such as a new required field, fails production writes for as long as the scan lasts |
| Check once, then enforce both and check again | Twice the scan, and still fails writes during the second |
| A violating write commits and leaves a marker; a short enforcing version follows; then the marker is read (chosen) | One more activation. Writes fail only between the last two versions |

The marker alone is not enough: a write could commit between its last read and the activation. A test writes a violating
row just before each of the three activations, and requires that exactly one of write and deploy succeeds.

Dropped indexes are listed by id in the record. Deleting every prefix that the schema does not use would need no list,
but would turn any wrong view of the schema into data loss.

On three storage nodes and three servers on one busy machine, an index on 500,000 rows was backfilled at about 90,000 rows
a second. With the deploying server killed after 3 s, it was active after 11.7 s, and a query through it returned the
expected 400,000 rows. That is one run.

## Go code versions

Servers with different Go code could answer one label differently. Letting each run its own code breaks exactness, and
letting the last one to start win makes a crash-looping old server undo an upgrade. So the catalog names one version and
remembers those it replaced. The cost is that an upgrade moves all clients at once, instead of server by server.

## Scheduled mutations

Running once needs no coordination, because the job's transaction deletes its key. The choices were about waste.

| Question | Rejected | Chosen |
|---|---|---|
| How a server learns of a job | Polling; a subscription of its own, which would keep the interval count above zero on an idle server | The change feed, which every server already receives |
| Which server runs it | All of them, with all but one losing; a lease, which needs periodic writes | Whoever loses more than it wins stands by, until the oldest due job stays in place for a second |
| Where a scan starts | The start of the queue, past the tombstones of every recent job | The lowest key that can still hold a job |

With three servers and 1,000 jobs a second, 78 attempts had been lost after 3,770 commits. The running server was then
killed. All 8,000 jobs ran exactly once, a median of 12 ms and at most 1.2 s after their due time. That is one run.
