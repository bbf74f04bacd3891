# A request id in the future blocked the restore of a log

- **Found by** a review of the known issues.
- **Symptom.** One client whose clock was an hour ahead made `restore` of a continuous backup refuse for that hour, unless the operator accepted that a retry could run twice.
- **Cause.** The log had no request records, so only a floor above every committed id could refuse retries, and a floor in the future refuses new requests too.
- **Fix.** While some region has an id over 5 s ahead, each segment copies the records of its own commits that are dated after the backup's clock. A restore writes those up to its time. It waits out a lead of up to 5 s.
  The read skips the blocks without such a time, by the property that commits already use, and storage omits the records of earlier segments.
- **Rejected.** No margin: under load some id is always ahead of the segment's end, so every segment would seek each home in the memtables.
- **Cost.** While such an id exists, one more read of its region for each segment, which visits all records that are dated ahead, and one more file for a segment that has some. Segments of 7038974d still need the flag.
- **Test.** `TestRequestDatedAheadRunsOnceAfterTheRestoreOfALog`, `TestRestoreOfALogWaitsForARequestThatIsSlightlyAhead`.
