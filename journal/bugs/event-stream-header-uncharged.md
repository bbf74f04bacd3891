# The header of an event stream was outside the memory budget

**Found by** reading the code for memory that is not charged.

**Cause.** net/http retains a request while its handler runs, so each stream kept up to 256 KiB of header for a charge of about 1 KiB.

**Fix.** A stream is charged for its header and URL.

**Cost.** Those bytes of `--client-memory`.

**Test.** `TestEventStreamIsChargedForItsHeader`.

**Open.** A run's own memory is not charged (`TestKnownIssueMemoryOfARunIsNotCharged`), nor are the headers of other requests.

**Since fixed.** Runs and large headers wait for their share of the [memory budget](../memory-budget.md).
