# What cannot be verified is refused

## Problem

Three commands reported success for a result that they could not vouch for. Each had an expected-failure test.

| Command | Case | Effect |
|---|---|---|
| `export` | Only a lost region knows the outcome of a transaction | Exit status 0 and a timestamp, for rows that are the state at no timestamp |
| `restore` | A backup of format version 1, under 24 hours old | A retry from a client whose clock was ahead ran twice |
| `import` | A CSV file cut inside its last cell | `990` became `9` |

Earlier attempts looked for a result that is right without refusing anything, and there is none: the information is gone.

## Decision

The command fails, and its error names the flag that accepts the risk: `export --salvage` and `restore --allow-repeated-requests`.

- **Export.** The server fails at the first row in doubt. A check in the command alone would have streamed every table first, and a pipe
  would already have consumed the rows. A transaction that any available region has committed is still finished and included, since that is exact.
  A salvage prints no timestamp. A consistent cut below the oldest lock was tried earlier, and omitted 200 of 200 later commits.
- **Restore.** After 24 hours, one floor refuses every id that the backup may contain, and no new id. The first plan also deleted
  `UnrecordedRequestMillis`, the partial protection for a younger backup. It stays: replicas evaluate it when they apply a log entry, so
  removing it would let old and new replicas diverge during a rolling upgrade, and stored floors would lose their meaning. It still
  narrows the risk under the flag. A backup of such a cluster is not refused again, since its operator has accepted the risk.
- **Import.** Refusing a missing final line end would catch most cuts, but RFC 4180 allows such files and spreadsheets write them. So the file
  imports, and its last row goes to standard error, where it does not disturb scripts that parse the summary. `--expect-rows` refuses a wrong count before any write.
  A file that is cut where a whole file could end equals a shorter file, and is an assumption in docs/guarantees.md.

## Cost

One more flag in the runbook for a lost majority. Whoever restores a fresh backup of a97cea8 waits or passes a flag. Nothing was deleted; about 70 lines were added.
