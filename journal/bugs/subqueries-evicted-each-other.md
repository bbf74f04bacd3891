# Two subqueries of one parent evicted each other

- **Found by:** an independent test of patching.
- **Symptom:** For about 1 argument in 128, one claim ran over 5,000 of 6,000 parents instead of 2, and the last push took 5.9 to 8.9 s on 3 busy
  cores.
- **Cause:** The table of shared outcomes was direct-mapped, with 128 slots and a hash without the stamp.
- **Fix:** The table is two generations of a map, keyed by a 64-bit hash that includes the stamp. A hit moves an outcome to the current generation.
- **Rejected:** One map that refuses outcomes at its limit would let the subqueries of single users keep out the common one.
- **Cost:** The table now uses its budget of up to 64 MiB when many different subqueries run.
- **Test:** `TestOutcomesInUseDoNotDisplaceEachOther`.
