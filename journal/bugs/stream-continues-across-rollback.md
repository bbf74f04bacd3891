# A change stream continued on older copies of all disks

- **Found:** An independent test of the fixes of lifetimes and backups.
- **Cause:** A line named only the id of the cluster, which a rollback keeps.
- **Fix:** It also names the term of the oracle at its position. The cluster must have that term, and its next term must begin after the position. If the server's feed is behind the position, the line names the feed's term and position instead.
- **Failed attempt:** The first fix took the term from the description of the cluster, which a server learns late, so it could only check that the term exists. A second test showed that snapshots of running nodes pass that.
- **Limit:** The next term begins at the stored ceiling, up to a second after the copy, so a position within that second is accepted.
- **Test:** `TestPositionOfADiscardedTermIsNotInTheHistory`, `TestPositionAfterTheCopyOfARunningTermIsNotInTheHistory`.
