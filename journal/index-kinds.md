# Index kinds: unique, nested, array, and sets in a range

## Problem

`{unique: true}` was ignored, a nested field or an array could not be indexed, and a board for several depots needed one query for each, merged by hand.
The write path assumed one entry for each row, and the catalog compared indexes by their fields alone.

## The interface

`index.Kind` has two methods: the entries of a row, and the spans of a range. `table` writes the difference of the old and new entries, so a change to
`drop.city` writes nothing to an index on `drop.zip`, and one new tag writes one entry. `ordered`, `array` and `unique` are one package each; `unique` wraps either of the others.
An index keeps its id only while its entries stay the same. That includes whether a field is an array, which the declaration does not say.

## Unique entries

The options were compared by their reads and keys; only the last was built.

| Option | Cost |
|---|---|
| Ordinary entries, and a range read before each write | Becoming unique needs no rebuild. But a range cannot be prefetched or assumed absent: one storage round trip for each insert, and for each row of a backfill or an import |
| Ordinary entries, and a second key as a lock | Point reads, but twice the keys |
| **The entry's key omits the primary key** | One key. An insert assumes it absent, as it does the row's key, and storage checks that at the commit. A range cannot go on to the primary key |

During a backfill, a row that is not yet indexed may have the same key as an indexed row. Deleting the first must not delete the entry of the second, so such a
delete reads the entry's owner first (`TestRowThatIsNotBackfilledLeavesTheUniqueEntryOfAnother`).

An import checks one batch at a time, so the command also remembers a hash of each unique key, and refuses duplicates across batches before it writes.

## Arrays

A range that leaves the element open would return a row once for each element, and never a row with an empty array. Removing repeats needs state that no
cursor can hold. Such a range is refused, and so is `in` on the array field.

## Sets

Entries are merged by the bytes after the conditions, then by span. One key is thus a position in every span, and cursors keep their format.

| Merge | Read set | Rows of a cold page |
|---|---|---|
| One iterator for each value, with a batch each | A whole page in every span | One round trip for each span |
| The same, with batches of one | Minimal | One round trip for each row |
| **Merge the entries, then prefetch the rows of the merged batch** | Each span up to its first unused entry | One round trip |

A cold query loads the starts of all its spans in one round trip, with `Snapshot.PrefetchRanges`.

## Older servers

An earlier server would ignore `unique`, and crash on a path. A deploy with such an index needs the cluster version `IndexKinds`. Its catalog record also has
format version 4, since a backup could carry it to an older cluster.

## Cost for plain indexes

`BenchmarkInsert`, `BenchmarkIteration` and `BenchmarkJoin`, three alternating runs on one core of a busy machine: the allocation counts are unchanged, and a join of 50 rows allocates 64 bytes more
(12,929 against 12,865). Times varied by up to 50% between runs of one binary, and showed no difference beyond that.
