# Tying an archive to one history

A continuous backup continued its log on a cluster whose disks had all been rolled back, and [restored a state that never existed](bugs/log-continues-across-rollback.md).
The cluster's id and its timestamps are the same in both histories, so the cluster has to store something that a rollback removes.

| Option | Result |
|---|---|
| The end of the log in the hold | Rejected. A second writer that is further behind raises it again after the rollback, and the first then passes its check |
| An incarnation that rises when a store is adopted as a copy | Rejected. A restored volume snapshot is not recognized as a copy |
| A version of one key at the end of each file | Chosen. Any number of writers can add versions, and the check is one read of the range (end - 1, end] |

The mark is committed before the scan and checked after it, with the previous mark. A rollback usually happens while the backup is retrying in the middle of a scan, so a check before the scan would miss it.

A cluster that lacks the mark is refused. Starting a new log would keep the backup healthy, but a clone would then interleave its files with those of its original.

The mark is in one region. It does not show that `cluster adopt --assume-current` has lost commits of another region, or that only some disks were rolled back. Files of 7038974d have no mark, so the first segment after the upgrade is not checked.
