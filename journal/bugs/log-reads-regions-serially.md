# The log of a continuous backup was a round trip behind for each region

- **Found:** An independent test of backups. With 302 regions at 20 ms, the median lag was 10 s.
- **Cause:** A segment scanned the key space as one span, and a page ends with its region.
- **Fix:** The first pages of 128 regions are read at once, and written in key order. The median lag of that test is now 0.7 s.
- **The same in the change stream:** It read the regions of one table in turn, and now reads 16 at once, which bounds its memory. Its lag was not measured on processes.
- **Test:** `TestSegmentTakesOneRoundTripForManyRegions`, `TestSortedScanReadsSeveralRegionsInOneRoundTrip`.
