# An anonymous caller read and used up the admin's idempotency keys

**Found by** an independent test of actions. A public action passed its caller's key to `runMutation`. With the admin's key, an anonymous caller got the admin's stored result. In the
other order, the admin's mutation did not run.

**Cause.** The hash of a key covered `iss` and `sub`, which the admin, jobs and anonymous callers all lack.

**Fix.** The hash also covers the kind of caller, from a new cluster version. A stored result does not say who stored it, and a webhook may be delivered to a server of either release.
So these callers read both hashes, and the cluster version selects the one that they write. The shared results expire within 14 days of the upgrade.

Leaving anonymous callers on the old hash was rejected: the admin would have had to read it for good, and anyone could still have used up the admin's keys.

**Cost.** Such a call reads six keys instead of three, in the same batch. The `requestId` of an action keeps its scope: it is random, and its record has no result.

**Test.** `TestAdminJobsAndAnonymousCallersHaveTheirOwnIdempotencyKeys`.
