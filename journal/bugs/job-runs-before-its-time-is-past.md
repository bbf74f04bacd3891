# A job ran while `isPast` of its due time was false

**Found by.** An independent trial of the documented app.

**How it showed.** A job withdrew an offer only if its due time had passed. With a server's clock 5 ms ahead, 16 of 20 jobs did nothing and were deleted.

**Cause.** The server's clock decided when a job was due, and the timestamp what `isPast` returned.

**Fix.** A job runs only at a snapshot that has reached its due time. The scan waits for the difference.

**Cost.** A job that a fast clock has scheduled is late by that clock's lead, even with a delay of 0.

**Test.** `TestJobRunsOnceTheDatabaseHasReachedItsDueTime`.
