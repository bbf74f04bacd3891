# `cluster up` and `dev` did not restart after an early power loss

**Found by** an independent test of disks. After a power loss 3 s after the first start, `admin-token` and `jwt-secret` had 0 bytes, and each later start failed.

**Cause.** The generated secrets were written in place and never synced. No other file that the product must read again is written that way.

**Fix.** A secret is synced and renamed into place, and its directory is synced. A generated secret of 0 bytes, which an earlier release may have left, is replaced. A file named by a flag is still refused if it is empty.

**Cost.** Two syncs for each secret at the first start.

**Test.** `TestLoadOrCreateSecretReplacesAnEmptyFile`. The syncs were checked with power losses on an ext4 loop device.
