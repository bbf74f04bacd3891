# Refusing ambiguous files

## The problem

At a97cea8 each of these imports exited with 0:

| File | Result |
|---|---|
| Two exports joined, the second one column wider | 10 of 70 rows; the others were "above the header" |
| A last row that was cut off | Stored, if the missing fields were optional |
| A `Total` footer | Stored |
| Two stray quotes | Three rows became one |
| Fewer columns, with `--replace` | The other fields were erased |

The first two were repairs that the reader made on purpose: it chose the best of 100 candidate headers, and padded short
rows. The next two are valid CSV. So a heuristic may now refuse a record, but never skip or change one. A wrong refusal
costs a flag; a wrong repair costs data.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which line is the header | The one that names the most fields: loses rows. Always the first: refuses every report with a title | The first that names a field. A line above it is skipped only if it has one cell and is no valid row |
| Short and long rows | Allow missing optional cells, or extra empty ones: `Smith, John` unquoted then moves every later cell without an error | Exactly one cell per column |
| Another header | Bind the new columns and go on: `--merge` would then mean different fields in one file | Refuse |
| Totals | Compare with the column sums: needs no word list, but two rows with equal numbers look the same, and an export would have to track sums to mark them | A list of labels. `Total Freight,Gary,1` is a row, `Total miles,,1` is not |
| Stray quotes | Refuse every line break in a cell: addresses and notes have them | Refuse if the lines would be complete rows without the quotes |
| Marking in exports | Every cell that is a field name or `Total`: a role `driver` would be exported as `'driver` | Only the cells of a record that would be refused |
| Reporting | The first 100 errors: one wrong column hides all others. Everything: a million lines | Group by cause; ten in full, then line ranges |
| An empty cell under `--merge` | Keep the stored value: a spreadsheet could not clear a field | It clears the field. Only a missing column keeps it |
| Decimal separator | Read the whole file first, to find a contradiction | Stop at the first unambiguous number; a contradiction fails to parse anyway |

The reader is not shorter than before: the choice among headers and the padding went, and 100 lines that only refuse came.

What cannot be seen: a file cut off between rows or inside an unquoted last cell, and a footer with an unknown label that is
a valid row. Requiring a final line end would catch the cut inside a cell, but RFC 4180 makes it optional.

## Round trips

The depth limit of 64 applied to each field when a function wrote it, and to the whole object when an import parsed it.
Lowering the first would have left stored rows that cannot be imported, so the import now allows 65 for the object.

The property test draws 150 schemas with 200 rows each, from texts that mean something in CSV, and compares stored bytes.
Its first seed passed; two of the next six failed. In a table with the fields `id` and `null`, the row `id,null` was skipped
as a repeated header, and `null` can have no marker. A repetition must now also be a record that an export would have
marked. Twenty seeds then passed, and the test keeps one of those that failed.

A batch was limited by its own bytes, but a transaction also holds index entries: 220 rows of 4 KB with 32 indexes exceed
it. The client now halves a batch that the server finds too large.

## Time

500,000 rows of 7 fields with one index, into `readset dev`, with both processes on 4 cores of a Xeon whose other cores
were busy. Three alternating runs:

| | a97cea8 | Now |
|---|---|---|
| Import 4 rows | 29–38 ms | 28–35 ms |
| Import CSV, 27 MB | 11.4–11.6 s | 9.1–9.7 s |
| Import JSON Lines, 54 MB | 9.7–10.1 s | 9.1–9.7 s |
| The same CSV again, unchanged | 8.0–8.3 s | 6.6–7.1 s |
| Export CSV | 4.1–4.3 s | 4.0–4.6 s |
| Export JSON Lines | 0.67–0.73 s | 0.73–0.78 s |

The new checks first made the CSV export slower, 5.2 s against 4.1 s. Two fast paths won that back. In the package's
benchmarks, one run each, parsing flat objects without a map took a JSON Lines row from 5.5 to 3.0 us and a CSV export row
from 6.9 to 4.4 us; parsing plain decimals without a pattern took a CSV row from 6.2 to 5.0 us. One goroutine of the
client, which reads the file twice, now takes about three quarters of an import's time. Its profile is flat, and an import
is on no critical path, so it stays serial.
