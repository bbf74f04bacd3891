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

## Parallel backfills

One transaction of 2,000 rows at a time indexed 88,000 rows a second, and checked 185,000.

| Question | Chosen | Rejected |
|---|---|---|
| Progress | One key with up to 256 ranges, stored once a second. Batches are idempotent | In each batch's transaction, as before: all batches would conflict on it |
| Who works | One server | All servers, with an owner for each range. The server used a fifth of the CPU of storage, so it is not yet the limit |
| Reads | Past the cache. Only a batch that conflicts goes through the transactor, whose reservations make it succeed | Through the cache: a table would displace the rows of clients |
| A check without an index | A plain read, and a transaction only to confirm a violation | A transaction for each batch: mutations check every later version themselves |
| Regions of a new index | Split in advance, by a sample of entries | One region, which applies its writes on one thread |

`readset-bench large-data --rows 3000000 --jobs index,check`, four storage nodes and two servers on 32 idle cores, one run each. The changes were not measured apart.

| Rows in a batch | Index: rows a second, claim p99 against steady | Check |
|---|---|---|
| **2,000** | 367,000; 3.6 times | 1,648,000; 2.6 times |
| 500 | 185,000; 3.2 times | Not measured |

The index misses five times its old rate, and three times the steady p99 of 5.3 ms. Storage spends 22 µs on each entry, for three replicas, and used 8 of the cores: the throttle holds the build back, not the CPU.
The 8.2 s include the splits. The first step, whose listing fell below the collection bound, once only renewed its snapshot; a test that collects after every step then never ended.

## Hotfixes

A deploy during a backfill discarded its progress, and went live only after a new scan. A deploy that changes only code now takes over the id and the layout of the pending release.

| Question | Chosen | Rejected |
|---|---|---|
| Code with the pending schema | Live at once only if it does not name a new index | Always: a query that has moved to the new index would fail for hours. Falling back to the old function at run time: two bundles would be live |
| Code with the active schema | It replaces the pending code too, and the index is finished without a user | Keeping the pending code: the end of the build would undo the hotfix |
| Unique indexes | No hotfix | Code may rely on the uniqueness, or violate it |

On 200,000 rows with a search index in progress, the two kinds of hotfix were live 0.16 and 0.26 s after the start of `deploy`.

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
