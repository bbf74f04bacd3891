# A change stream continued on older copies of all disks

- **Found:** An independent test of the fixes of lifetimes and backups.
- **Cause:** A line named only the id of the cluster, which a rollback keeps.
- **Fix:** It also names a recent term of the oracle, and the cluster must have that term.
- **Limit:** Disks that were copied while that term ran still have it. Comparing the position with the start of the next term would find that, but a server learns of a term late, and would then refuse valid positions.
- **Test:** `TestPositionOfADiscardedTermIsNotInTheHistory`.
