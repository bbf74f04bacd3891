# Moving a leader kept a region in two zones for ten minutes

**Found by** an independent check of recorded histories, which moves leaders during faults. Twice, 90 s after the last fault, regions were not spread over the zones.

**Cause.** Placement [respects pins](healthy-without-zone-spread.md) when it restores the spread, and `region move --leader` pinned the voters too, although the operator had not chosen them.
With such a move while a zone was down, no region was spread 30 s after its return. Without the move that took 1.4 s.
The command also sent the voters that it had first seen, so it could undo a repair.

**Fix.** Without `--to`, the pin stops only balancing, and the command uses the region's current voters once no change is in progress. The same steps now take 2.2 s.
Voters set by `--to` stay for ten minutes as documented, and `status` now names that as the cause. The check also makes such moves.

**Cost.** Four optional fields. A leader of an earlier release pins the voters as before.

**Test.** `TestOnlyAChoiceOfVotersDelaysTheSpreadOverZones`.
