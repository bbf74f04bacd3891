# `localeCompare` sorted by Unicode 6.2

- **Found by** a comparison with Node.js; an independent test of functions found that it affects Latin text too.
- **Symptom.** `O’Fallon` sorted after `O'Hare`. Some Cyrillic, Han and emoji comparisons also differed from Node.js.
- **Cause.** The tables of `x/text/collate` are from Unicode 6.2.
- **Fix.** `locale/collation.go` implements the Unicode Collation Algorithm on the CLDR's root table for Unicode 17, with the order of
  ideographs taken from Node.js. The table is `allkeys_CLDR.txt`, as the npm package `cldr` 8.0.0 ships it.
- **Rejected.** Mapping the two apostrophes to each other, which leaves the other differences.
- **Cost.** 470 KiB in the binary, and the parsing of the table at the first comparison.
- **Tests.** `TestTypographicApostropheSortsLikeAPlainOne`, `TestLocaleMethodsMatchNode/scripts`.
  Of the 206,268 lines of the CLDR's conformance test without surrogates, 15 are out of order. The 11 that were read have a combining
  mark that is newer than the normalization tables of `x/text`.
