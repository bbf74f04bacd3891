# Deltas of rows that repeat text

## Problem

One insert into a list of 200 rows that all join the same 400-byte row gave deltas of many kilobytes. The encoder aligns two values at the first
occurrence of a 256-byte probe. Inside the joined text, that probe occurs in every row, and even at its old offset after all rows have shifted.

## Options

| Option | Outcome |
|---|---|
| A longer probe | Not built. A joined row can have any length, and a longer probe matches less often between dense edits |
| Parse both values, and compare rows by hash | Not built. It touches every byte of both values on each push, where equal text is now skipped by vector compares |
| Extend the match at each occurrence, and take the longest | Fixes the case. With one field changed in each of 2,000 rows, a delta has 115 KB, against 197 KB before |
| **The same, starting near the probe's old offset** | Chosen. 68 KB for that edit |
| The same, with three quarters of the budget kept for near occurrences | 81 KB, and more code |

A match of a quarter of the range ends the search, so a typical edit still needs one search.

## Results

Mean bytes of 20 deltas, from `TestDeltaOfRowsThatJoinTheSameRowCostsAboutTheChangedRows`, with 200 rows:

| Edit | 400 joined bytes, before | After | 3,000 joined bytes, before | After |
|---|---|---|---|---|
| Insert a row, and drop the last | 7,540 | 640 | 61,064 | 3,243 |
| The top row leaves, another enters at the bottom | 59,371 | 639 | 333,095 | 3,241 |

Without a join, edits of one to five rows have the same deltas as before.

## Cost

The matched text is compared twice. For 25 rows, medians of five alternating runs of `BenchmarkAppendDelta` on a busy machine: a claim 1.5 to 1.8 µs, an insert 1.2 to 1.6 µs,
a change in every row 11 to 21 µs. The edit of one field, whose code did not change, measured 0.6 and 1.1 µs in those runs, so the noise is as large as these differences.
