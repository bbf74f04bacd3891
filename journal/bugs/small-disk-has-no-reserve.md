# A small disk received replicas with under 2 GiB free

**Found by** an independent test of operations: a node on 1 GiB received 7 replicas.

**Cause.** The reserve was the smaller of 2 GiB and a tenth of the disk, although the regions that may arrive do not depend on the disk's size.

**Fix.** The reserve is 2 GiB. **Cost.** A formed cluster repairs nothing onto smaller disks. **Test.** `TestDiskReserveIsIndependentOfTheDiskSize`.
