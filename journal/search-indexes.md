# Search indexes

## Problem

Search as you type needed a table of terms that the app kept. The first keystroke matches a large part of a table, so a search must not read all its matches.

## Design

The options were compared by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Rank | The key order of the last term's entries: term, number of terms in the row, primary key. A scan stops at the last result | BM25: every write changes the statistics, and so every result. A score of the row: all matches must be read to find the best |
| Several terms | Check the rows of the last term in rank order, while reading on in the entries of the others; a list that ends with few rows decides | Always the longest term: `freight 48213` would read every row with `freight`. A leapfrog join: one round trip for each seek when cold |
| Checking a row | Tokenize it again, and mark the column as looked at for patching | All terms in each entry: quadratic space |
| Avoiding rows | A Bloom filter of 16 bytes in each entry, and the lists read so far | See below |
| Terms | Words of UAX 29, then runs of letters or digits | Words alone: `TRLU4821937` and `St.Louis` stay whole |
| Accents | Only those of Latin, Greek, Cyrillic, Hebrew and Arabic | All nonspacing marks: they are the vowels of Devanagari and Thai |

A write computes a row's old terms to delete their entries, so a new Unicode version could leave entries behind. A version in the index's identity would need both tokenizers during the rebuild.
`TestTermsAreStable` instead pins a digest of the terms of every code point, and so stops such an upgrade of a library.

## Searches of two terms

The first version read the row of every entry that it passed, and the benchmark missed its bound for first results. I expected the rows to be the cost, and excluded them by the entries of the other term. That was wrong:
it read twice as many entries, and each entry in a read set is also a reason to run again. A signature in the entry excludes a row without reading further.

`readset-bench indexes --workloads search`, single runs on four cores of a busy machine:

| Version | Re-runs a second | CPU of a search, ms | First result p99, ms |
|---|---|---|---|
| Rows only | 463 | 1.9 | 79 |
| Entries of the other terms | 866 | not measured | 487 |
| Signatures | 564 | 0.7 | 30 |
| Signatures, and scans without batches | 575 | 0.5 | 62 |

The latencies mostly show the other load on the machine. On eight quiet cores, the second version had a first result p99 of 38 to 46 ms; the later versions were not measured there.

## Cost

One key for each distinct term. A change of a filter field, or of any term of a short text, rewrites all entries of the row. In a text too long for a signature, only a change of the number of terms does, up to 255.
