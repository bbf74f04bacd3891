# Search indexes

## Problem

Search as you type needed a table of terms that the app kept. The first keystroke matches a large part of a table, so a search must not read all its matches.

## Design

The options were compared by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Rank | The key order of the last term's entries: term, number of terms in the row, primary key. A scan stops at the last result | BM25: every write changes the statistics, and so every result. A score of the row: all matches must be read to find the best |
| Several terms | Check the rows of the last term in rank order, while reading on in the entries of the others; the first list that ends decides | Always the longest term: `freight 48213` would read every row with `freight`. A leapfrog join: one round trip for each seek when cold |
| Checking a row | Tokenize it again, and mark the column as looked at for patching | All terms in each entry: quadratic space |
| Terms | Words of UAX 29, then runs of letters or digits | Words alone: `TRLU4821937` and `St.Louis` stay whole |
| Accents | Only those of Latin, Greek, Cyrillic, Hebrew and Arabic | All nonspacing marks: they are the vowels of Devanagari and Thai |

A write computes a row's old terms to delete their entries, so a new Unicode version could leave entries behind. A version in the index's identity would need both tokenizers during the rebuild.
`TestTermsAreStable` instead pins a digest of the terms of every code point, and so stops such an upgrade of a library.

## Cost

One key for each distinct term. A change of the number of terms, or of a filter field, rewrites all entries of the row.
