# A running continuous backup was reported as damaged

- **Found by** an independent test of the operator's tools, with a week of segments in a directory.
- **Symptom.** `restore --verify-only` named a segment as missing that existed.
- **Cause.** A pass over a directory is in hash order, and no snapshot. Of two segments that were created during it, it could have only the later.
- **Fix.** A listing with a gap is repeated, and the second counts up to the end of the first. All those segments existed before it began.
- **Cost.** An archive with a real gap is listed twice.
- **Test.** `TestSegmentThatOneListingMissesIsNoDamage`.
