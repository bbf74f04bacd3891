# Time zones and locales in TypeScript functions

## Problem

QuickJS has no `Intl`, and its locale methods ignore their arguments. `toLocaleDateString("en-CA", {timeZone:
"America/Chicago"})` gave `01/08/2027` for 9 PM on January 7: the wrong day, with no error. `localeCompare` put `Z` before `a`.
A result must also be the same on every server, and each run starts with a copy of the VM's heap, so code that is installed
there costs every run.

## Options

| Question | Options | Choice |
|---|---|---|
| Where the code runs | A JavaScript polyfill, with its data in each heap; Go behind one host function | Go. The polyfill was not built: zone data alone is 400 KB, and a heap is 300 KB |
| Zone data | `time/tzdata`; our own copy of Go's archive | Our copy. `time.LoadLocation` reads `$ZONEINFO` and the machine's files first, and the package's version follows the user's toolchain |
| Date patterns | Rules written by hand; a table generated from Node.js | The table |
| Collation | Throw always; `x/text/collate` | `x/text`, which was a dependency already. Sorting names with `localeCompare` is too common to refuse |

The first plan was about 25 patterns per locale and a rule for widths. Printing ICU's output ended it: in `en-GB`, a numeric
hour is `09:04` with a numeric minute and `9:04` with a 2-digit one, and in `en-CA` a 2-digit day removes the padding of the month.
The table has about 360 sets of options. A date and a time are joined at run time, since their product has 20,000 per locale.

## What the comparisons with Node.js 20.20 (CLDR 48, zones 2025c) found

| Sweep | Compared | Differed at first | Cause, and remedy | Now |
|---|---|---|---|---|
| Every combination of date options | 78,422 | 1,328 of 58,496 | The style of the zone name changes the hour's width, so it is in the key. A weekday with fractions has another separator, and now throws | 0 |
| Every zone, 1900 to 2100 | 673,416 | 2,276, all before 1970 | Go builds the database with `backzone`, and ICU does not. [Fixed later](bugs/time-zones-before-1970.md) | Not repeated |
| Short zone names in the Americas | 284,416 | 29% | IANA's abbreviations are not the CLDR's names. They are now used only for a list of zones | 0 |
| Comparisons of Latin text | 840,000 | Up to 6% with `numeric` | `collate.Numeric` misorders a zero that other text follows. Runs of digits now get a length prefix instead | 0 |
| Comparisons of Greek and Cyrillic, of CJK, and of emoji | 120,000 each | 0.3%, 0.3%, 9% | The tables of `x/text` are Unicode 6.2. Left, and documented | The same |

Node.js 20 gives `24:00` for `hour12: false`, which later versions of ECMA-402 corrected. We give `00:00`.

## Cost to other runs

The heap of the dispatch app's first module, in bytes:

| Variant | Snapshot |
|---|---|
| Before | 297,336 |
| With the locale methods | 306,576 |
| And the runtime compiled without debug information (chosen) | 293,232 |

Stack traces already dropped the runtime's frames, so nothing is lost. Two other remedies were not built. Loading the methods at
first use would have left about 2 KB of stubs, and charged every run that uses them. Skipping the heap's free blocks in the copy
would have saved 9,344 bytes here, but that depends on the app.

`BenchmarkDispatch`, seven alternated runs on a shared machine, shows no difference beyond its noise. Medians before and after, in
us: `recordCheckpoint` 23.9 and 24.7, `routeView` 166 and 175, `fleetRoster` 187 and 180; each ranges over 15 to 35%.

The first version returned a key string for each format, and took it back in a second call. Values that Go makes are not freed
during a run, so sorting 100,000 names would have kept about 100 MB of keys. Now each call passes its options, and Go caches by their JSON.
