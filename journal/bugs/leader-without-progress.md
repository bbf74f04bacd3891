# Followers had no check of a leader on a live store

**Found by** the simulation, as single causes that were fixed one by one. A replica that stopped leading without telling its followers left its region down for good.

**Cause.** Heartbeats are between stores, so that idle regions send nothing.

**Fix.** Twice a second a heartbeat lists the regions in which its sender follows the recipient, and the recipient names those that it does not lead. That needs no timeout, no further packet and no
work of a region. Rejected by argument: a timer for each follower, which causes elections under overload, and a digest of the leaderships, which does not say which region differs.

**Cost.** One region id for each follower, twice a second.

**Test.** `TestLeaderThatVanishesFromALiveStoreIsReplaced`.
