# A mutation with too large a result had no rate limit

**Found by** an independent test of actions. With a limit of 3 calls an hour, 20 of 20 calls ran, each returning 3 MiB.

**Cause.** The size of the reply was checked after the charge had joined the writes, and its error was a refusal, whose commit writes no key. Only a timeout was turned into a thrown error.

**Fix.** Under a rate limit, the size is checked with the run, and each final error of the run but an internal one is thrown, so the charge commits.

**Cost.** The reply of a mutation with a rate limit is encoded twice.

**Test.** `TestMutationWithTooLargeAResultIsCharged`.
