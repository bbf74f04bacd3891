# A slow disk kept its leaderships after those of its peers had been slow

**Found by** the [simulation](../simulation-findings.md#three-slow-disks-in-turn).

**Cause.** A store sheds for 10 s after its disk was slow, and no leader handed over to a store that sheds. One flag stood for "slow now" and "slow earlier".

**Fix.** A heartbeat also says whether the store is only *recovering*: its last slow sync or read ended a second ago, and its latest sync was fast. A leader that sheds for a current cause,
and has no healthy successor, takes a recovering one. A recovering leader does not, so nothing circles. The field is a hint, which an earlier release omits, so it needs no cluster version.

**Rejected.** Any successor, or a shorter penalty: leaderships would circle while all disks are slow.

**Cost.** Disks that stall in turn cause one hand-over for each stall. A store whose disk was slow within the last second is still no successor.

**Tests.** `TestLeadershipsLeaveASlowDiskForOneThatWasSlowEarlier` (a write within 1 s, where it took over 2 s), `TestLeadershipsDoNotCircleAmongSlowOrRecoveringDisks`.
