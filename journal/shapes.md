# Shapes beyond the benchmark

## Problem

Everything was tuned on the dispatch workload: reads of 50 rows and writes of one to three. `readset-bench shapes` times other
uses at a usual size and at ten times that, to find costs that grow faster than the work. Unless noted, the figures below are
single runs with Go functions, with all five nodes on 3 cores of a busy machine.

## What it found

### Deleting cached rows was quadratic

The first run, at a fiftieth of the usual size, showed a bystander's push at 0.95 to 1.8 s beside a transaction of only 2,000 rows,
and the server's link to storage going down. I suspected the transport. The profile showed the cache: each deletion merged the
adjacent emptied segments, the result was too large and was split again, and the next deletion merged them all once more.
Segments now merge only if the result is one segment, after folding the neighbor's history. The test allocated 180 MB for 900
rows before, and passes a bound of 29 MB now.

### A large commit deposed its own leader

A transaction of 100,000 rows is one message and one Raft entry of about 30 MB.

| Version | Insert of 100,000 rows | Links down | Peers declared down |
|---|---|---|---|
| Before | 5.0 s | 30 | not counted |
| Pings excused while one frame is in progress | 7.7 s, 5.6 s | 0, 4 | 10, 12 |
| + large entries announced | 3.2 s | 0 | 0 |

Pings wait behind a large frame, so the mesh gave the link up after 300 ms, and the commit was sent again. The transport now
reports a frame that is still arriving or being handled; the receiver then stops counting, and tells the sender so with a `BUSY`
envelope, for at most 3 s. Large frames are also marshaled outside the connection's lock.

That fix alone made the insert slower, and uncovered the second cause. The leader's loop copies the entry several times, which took
0.6 to 1.1 s in fresh memory. Its followers declared it down after 400 ms, the entry was lost with the term, and the retry did the
same, four times in a row. By arithmetic, a link of 500 Mbit/s would never have committed it. A store now announces an entry of
4 MiB or more before it works on it, and its peers stop counting its silence for 60 ns per byte, but only while its process
answers pings. So a crash is detected about 300 ms later than usual, and only during such a commit.

Rejected by argument: longer timeouts, which slow every failover, and splitting a transaction into several entries, which is the
real cure for the remaining delay of bystanders but changes the commit protocol.

### Each insert of a scattered key waited for storage

An insert must know that its key is absent. Reading ahead helps only if the inserted keys are dense among the existing ones; the
first version of the shape, with ten existing rows per inserted one, hid the problem for that reason. It showed instead as the
loading of `small-block-cache`, which had not finished after 8 minutes, and takes under 1 now for the whole shape (8 cores).

After eight misses, a mutation assumes that a key it is about to overwrite is absent, and all such keys are read together when it
ends or scans. If one exists, the function runs again with those reads at hand, so the error is thrown at the right insert, and an
upsert of existing rows costs two runs instead of a round trip per row. The function cannot observe a wrong assumption: its own
write hides the key, and only a scan could meet the replaced row's index entries. Deletes and patches of scattered uncached keys
still wait once per key, since their result depends on the row; reading the rows first with `Join` or `Promise.all` avoids that.

### Server-sent events had no deltas

A change of one row in 2,000 cost 457 KB through HTTP and 200 B through a WebSocket. With `deltas=true` it costs 366 B, of which
about 220 are the mutation's HTTP reply. It is a parameter because a plain `EventSource` expects whole values.

## Left as it is

- **One contended row** commits once per commit latency: 5 ms on an idle cluster, but 20 to 22 ms once storage works in batches.
  Several queued mutations in one transaction would lift both ([contended-mutations.md](contended-mutations.md)).
- **A re-run repeats the whole query**, so a change of one row costs in proportion to the rows read.
- **Deleted rows are skipped one by one** until garbage collection, at about 0.7 us each, but only on a cold cache.
- **TypeScript.** A profile of the dispatch workload was flat; the largest single item is restoring the heap, at about 5% of a server's
  time. Nothing was changed.

## A later run

One run at `ab3f725`, beside a chaos run and a soak, was faster for cold scans and slower wherever an operation waits for a commit: 8 to 18 ms per contended increment against
5 to 11, and 0.8 to 1.4 ms per change with a small cache against 0.5 to 0.7. The two versions were not timed alternately, so the shared disk may be the cause.
