# Frontiers on the subscription server

## Problem

A server follows 60 nodes that lead 8,000 regions, and gets thousands of frames a second. After each it must publish an
immutable map from keys to resolved timestamps, which every re-run consults about 50 times. No key's value may ever fall,
and one locked key must not hold back its neighbors.

## Options

These were compared on paper; only the last was built.

- **A timestamp per region.** A frame changes 133 entries and a copy is 64 KB. It also cannot express a lock on one key,
  or keep a value across a split.
- **A persistent interval tree.** Exact, but a frame is still 133 updates that allocate.
- **Segments that point to sources.** A key's value is `max(segment floor, its node's timestamp and holds)`. A frame
  replaces one source; the segment array is shared between frontiers, and copied only when leadership changes. The same
  array is the routing table.

With 60 nodes and 8,000 regions, on a busy shared machine (`go test ./internal/cluster/kvclient -bench .`, one run): 1.2 us and
7 allocations from a frame to a published update, and 268 ns and no allocation for `Get` of a random key.

## What was harder than expected

- **Holds can be lower than what was resolved.** The first idea was to raise each new hold to the node's previous
  timestamp. That is wrong for a region that the node has just taken over with a rebuilt prepare: the previous timestamp
  never applied to its keys. Instead, the current values are copied into the floors before such a hold counts, which is
  the same operation as at a withdrawal.
- **A stale announcement must lose all of its span.** If the parent of a split kept the half that no newer announcement
  covers yet, one transaction could be sent to one region id twice, with different keys. Recovery asks by region id, and
  would take one prepare for both.
- **A catch-up reply belongs to one run of the stream.** After a gap, the node repeats the same announcement id, but a
  reply from before the gap lacks the commits in it.

## Can the tests fail?

The property test drives the follower with a model cluster over a network that loses, repeats and reorders. It passed
20,000 cases. Six deliberate bugs, each in three runs of the default 100 cases:

| Bug | Runs that failed | How |
|---|---|---|
| No floors before a low hold | 3 | a frontier fell |
| No floors at a withdrawal | 3 | a frontier fell |
| Catch-up commits dropped | 3 | a commit was skipped |
| Gaps in the sequence ignored | 3 | a key stopped advancing |
| A catch-up reply for a withdrawn route accepted | 1 | a commit was skipped |
| A stale announcement wins | 0 | |

The last two now have direct tests, which fail with the bug.
