# One undecodable job aborted `job list`

**Found by** a review of the job commands.

**Cause.** The list returned the first error of the decoder.

**Fix.** The job is listed with its id, the state `undecodable` and the cause, under every filter.

**Cost.** None.

**Test.** `TestUndecodableJobHidesNoOther`.
