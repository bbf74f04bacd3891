# A burst of `authenticate` lines held gigabytes

**Found by** an independent test of the gateway.

**Cause.** Each change of identity subscribed everything again, and the closed subscriptions queued up in the scheduler faster than it served them.

**Fix.** A change only stops the deliveries. One job subscribes again under the identity that is current when it runs, so the changes before it cost nothing.

**Cost.** A token refresh takes one more job.

**Test.** `TestChangesOfIdentityInOneMessageShareTheirWork`.
