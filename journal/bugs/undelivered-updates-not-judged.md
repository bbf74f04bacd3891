# The checker did not judge a subscription that was closed without its update

**Found by** a default chaos round with no violation, which counted 7 deliveries "not resumed after a lost socket" and 48 "announced as stale" until their subscriptions closed.

**Cause.** The generator replaces subscriptions at random, also during `kill-all` and `lose-majority`, when no update can arrive. But the checker could not tell those from a subscription
that is stuck. It had no limit for an update that was due during such a fault, or after a lost socket, and left closed subscriptions out of the resume times.

**Fix.** Such an update is late after 7 s (2 s to leave a server, and 5 s to resume), counted from its commit or from the end of the fault. The counts say whether the subscription was closed during a fault.

**Result.** `chaos --scale 0.01 --faults kill-all,pause-all,lose-majority,overload` on 4 cores had no violation, and 28 such deliveries. All were closed during a fault. The product needed no change.

**Tests.** Two cases of `TestEachDefectBreaksItsRule`, and `TestSubscriptionMayBeClosedUndeliveredDuringAFault`.
