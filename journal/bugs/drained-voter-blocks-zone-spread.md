# A drained voter kept a region from regaining its zone spread

**Found by.** An independent test of placement.

**How it showed.** 90 s after a zone had returned, 13 of 17 regions were still in two zones.

**Cause.** Balancing skipped every region with a voter on a store that was not stable.

**Fix.** Repair restores the spread; see [the related bug](healthy-without-zone-spread.md).

**Cost.** None beyond that fix.

**Test.** `TestSpreadReturnsWithAZoneDespiteADrainedVoter`.
