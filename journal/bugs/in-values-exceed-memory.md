# One request of 1 MB allocated 4 GB

**Found by.** An independent test of the limits.

**How it showed.** A query passed `in` a list that repeated one string of 1 MB 4,000 times. It got `limit_exceeded` after a peak of 3,914 MiB.

**Cause.** The TypeScript heap held the string once. The server copied every element, and checked their number and sizes afterwards. The fields of a row and the components of a key had the same flaw, up to their number.
Repeated values also counted toward the limit of 1,024, although the manual says that they count once.

**Fix.** The conversion ends at the first string that no key can hold, at the 1,025th distinct value, and once the fields of a row exceed 16 MiB. The same request now peaks at 89 MiB.

**Cost.** Each `in` builds a map of its values.

**Test.** `TestIndexKinds`.
