# Backup and restore

## Problem

A backup must be one consistent snapshot of thousands of regions, taken under load, and must restore into a cluster of
another size. A damaged backup or a half-finished restore must never be served.

## Options

- **Copy each node's files.** Fast, but three times the size, not consistent across nodes, and tied to the old
  cluster's stores. Not built.
- **Each leader exports its regions.** Scales with the cluster, but every node needs the bucket's credentials, and the
  storage node gains a protocol. Not built.
- **One client reads at one timestamp, and restores with ordinary transactions.** It needs only a garbage collection
  hold, and inherits failover from the client. Chosen.

One run with 2 million 213-byte pairs (406 MiB) in 8 regions on three storage processes, default concurrency, on a shared
machine at a load average above 100: backup 6.6 s (62 MiB/s), restore 19.8 s (21 MiB/s, with verification). At those
rates 4 TB would take 17 and 51 hours. Higher concurrency on a larger cluster was not measured; if one client cannot get
far enough, leaders must export, and restore must ingest snapshots.

## Keeping a partial restore from being served

A marker key would have needed a check in every server. Instead the restore first activates a catalog version with a
reserved flag and the backup's timestamp. No server can load it. It also identifies the backup, so that only the same one
can continue, and the final switch to the real version makes storage refuse any delayed write of the restore.

The first test of this passed for the wrong reason: a deploy failed, but only after 30 s of retries, because the catalog
took the missing record for a collected snapshot. It now recognizes the flag.

## Retries that cross a restore

Request records live outside the key space and are anchored to region ids, so they cannot be copied to a cluster with
other regions. The first version only documented that a retry could then run twice. Now the restore raises every region's
request floor to the backup's time, and such a retry gets "request expired".

The floor is compared with the client's clock. A margin for fast clocks would refuse new requests after a quick restore,
so there is none: a client whose clock is ahead by d is unprotected for the requests of the last d before the backup.
