# Bloom filters for point reads

## Problem

Pebble's filters held whole engine keys, which end with a timestamp. A point read knows only the user key, so it read a block of every level and sublevel.

## Options

`BenchmarkPointReadBeyondTheCache` has 2 million rows of 200 bytes, inserted in the order of time, and a block cache of 96 MiB. Each variant ran three times on one busy core, which also ran the compactions.

| µs a read | Present key | Absent key |
|---|---|---|
| `SeekGE` | 584, 704, 653 | 461, 767, 499 |
| **`SeekPrefixGE`** | 227, 247, 244 | 181, 254, 158 |
| The same with the filters of the last level | 216, 230, 236 | 152, 153, 146 |

A later pair with the final key writer gave 773 and 480 µs before, and 287 and 195 after. The last level's filters stay unused. At 200 GB a node they would take about 1 GB, four times the default cache, and a miss reads the filter of a whole table.

The usual way to get prefixes is a new comparer, which no existing store can adopt. Changing only `Split` is wrong twice: old filters would deny keys that exist, and the columnar blocks of old tables would be searched
by the wrong prefix. So the blocks keep their encoding, and the filter gets a new name. Each release ignores the other's filters, so this needs no cluster version, and a rollback still works.

The first attempt cut the keys inside the filter and left the key writer alone. It worked, but broke an invariant that Pebble checks under the race detector. A second key schema would follow Pebble's rules, but no earlier release could read its
tables, and it could start only after a restart. The key writer now reports the real prefixes, and stores whole keys.

## Cost

Until a table of an earlier release is compacted, lookups of request records have no filter for it. An upgrade of Pebble must pass `TestPrefixSeeksFindEveryVersionInTablesOfBothKinds`.
