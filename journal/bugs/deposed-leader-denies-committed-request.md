# A deposed leader denied a committed request

**Found by.** An independent test of retries under overlapping faults.

**How it showed.** The leader of the request records and a server paused together, while a request committed and a deploy renamed its function. The retry
on that server got the final error `not_found`.

**Cause.** Before a final error, the server looked the record up with a prepare that cannot commit. A leader answers that without its quorum.

**Fix.** That of [final-error-then-commit.md](final-error-then-commit.md): a final error is committed as the request's record, which a deposed leader
cannot do. The same retry gets `outcome_unknown`, and then the stored reply. The remaining caller of `FindRequest` concludes nothing from a missing record.

**Test.** `TestRefusalThatIsNotRecordedIsRetryable`.
