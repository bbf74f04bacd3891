# A subscription to the oldest rows of an expiring table scanned all expired rows again and again

- **Found by:** an independent test of the limits.
- **Symptom:** Behind 10 million expired rows that were not swept yet, pushes of a `take(10)` took up to 3.7 s.
- **Cause:** After 256 expired pairs, the cache dropped the whole scanned span, including the leading part that it knew to be empty. Storage skips
  10,000 such rows in each round trip.
- **Fix:** It drops the span from the first expired pair on, and merges the empty segments before that pair.
- **Open:** A server's first scan of the range still skips every such row. A block property of the latest expiry would be unsafe: an expired version or a tombstone hides the older versions of its key, which may be
  in another block or table and need not have expired. Pebble applies a filter to each block alone, so skipping one would bring those back. Only the sweep, which removes the older versions first, may drop them. No other fix was attempted.
- **Test:** `TestScanOfTheOldestRowsReadsEarlierExpiredRowsOnlyOnce`; `TestKnownIssueFirstScanVisitsEveryRemovedRow`.
