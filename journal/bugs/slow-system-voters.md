# Two slow voters of the system region delayed every timestamp

- **Found by** a run of the fleet, in which a timestamp took 22 ms instead of 13.
- **Cause.** Only [leaders leave](../slow-leaders.md) a slow store, but a timestamp needs a quorum of the system region.
- **Fix.** If the fast voters have been no quorum for 20 s, a slow follower is replaced by a store with at most half its round trip, within the best spread over zones. A pinned region stays.
  If all three are slow, a follower is replaced, the oracle moves to it, and another follower is replaced.
- **Cost.** A change of the system region's membership, at most every 20 s. The gain was not measured on the fleet.
- **Test.** `TestSystemRegionGetsAQuorumOfFastVoters`.
