# A Go version that never ran could replace a later one

- **Found by** an independent test of functions and deploys.
- **Symptom.** v3 replaced v2 during its backfill. A restart of v2 then became current, and v3 counted as replaced. A refused version could
  do the same.
- **Cause.** Only active versions were retired.
- **Fix.** The catalog lists the versions that have started without becoming active, in order. Proposing one retires those before it. So a
  refused version can still be started again once the rows fit.
- **Cost.** The first refusal of a version writes a catalog version.
- **Test.** `TestVersionThatNeverRanCannotReplaceALaterOne`.
