# A mutation in a group was answered after 10 s

**Found by** a review of the [earlier fix](mutation-outlasts-its-timeout.md). It was shown in virtual time, not on real processes.

**Symptom.** A retry that began shortly before its deadline, while storage was slow, was answered up to about 3 s after it.

**Cause.** A group waits up to 900 ms for each of its reservation, stamp, reads and commit, whatever the deadlines of its members.

**Fix.** A timer answers a member with `outcome_unknown` 100 ms after its deadline. At the deadline itself it raced with the `unavailable` of a wait for a worker. The group continues, and a retry with the same id gets the outcome.

**Rejected.** Shortening the group's waits to its earliest deadline. On an overloaded key the first member always has little time left, so commits would time out for all members.

**Cost.** One timer for each mutation in a group. Some that would have got `conflict` late get `outcome_unknown`.

**Tests.** `TestMemberOfAGroupIsAnsweredAtItsDeadline`. The model test now allows 1 s beyond the timeout, instead of 3.2 s.
