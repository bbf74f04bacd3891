# Times before 1970 differed from Node.js in 95 zones

- **Found by** a [comparison with Node.js](../time-zones.md), which counted 89 zones from 1900 on.
- **Symptom.** Noon UTC on 1 July 1960 was 14:00 in `Europe/Oslo`, and 13:00 in Node.js.
- **Cause.** Go builds the IANA database with `backzone`, where these names have their own histories. In ICU they are links to other cities.
- **Fix.** `zoneLinks` gives each name the data of its target. The table comes from comparing the offsets of every zone with those of Node.js 20.20,
  on both sides of each transition from 1700 to 2036. At those times, all other zones agree, and so does each listed name with its target's data.
- **Rejected.** A `RangeError` before 1970, which would refuse dates of birth.
- **Cost.** The histories of `backzone` are often the more accurate ones. The promise is to equal Node.js.
- **Test.** `TestEveryTimeZoneMatchesNodeBefore1970`.
