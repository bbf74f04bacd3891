# Any sign of a copy makes a store wait

## Problem

An outdated store that votes can lose commits, and a copy was recognized only by the inode of its `INVENTORY`. Three kinds passed. A `cp -al` copy keeps that
inode, and lost an acknowledged commit on real processes. A volume clone keeps everything but its address. A store without an inventory was judged by a guess from
file times. Earlier fixes were withdrawn because they made some honest store wait, and the operator had no way to say that it was honest.

## Rule

Each sign makes the store wait for all peers, by the existing protocol ([bugs/old-disk.md](bugs/old-disk.md)). `cluster adopt` carries the operator's two
statements: where the stores are now, and, with `--assume-current`, that a missing peer knows nothing newer.

| Kind | Sign |
|---|---|
| Hard links in a new directory | The inventory records the birth time of its directory |
| Hard links put back into the original directory, or made before that field existed | The shared `INVENTORY-TAIL` names a later segment than the inventory lists |
| The lower layer of an overlay | The inventory is opened for writing before its id is read, which copies it up |
| A volume clone | The identity records the address at which the store last served |
| No inventory | Always |

## Rejected

- **The link count, or the change time.** The original has them too, so a `cp -al` backup or a `chown` would stop a plain restart beside a dead node.
- **The directory's inode number, or the device number.** Some overlays and every reattached disk change them.
- **A marker file at the first start at a new address.** One start with a mistyped `--advertise` would then block the store at its right address too. The marker is written only
  once the store takes part.
- **A flag of `storage` instead of a command.** It would stay in the unit file, and apply to the next clone. The command names the boot that it confirms.
- **An offline command that gives a copied cluster a new id.** It would rewrite the system region outside Raft, and the copies could no longer expose an outdated one among them.
  A certificate authority of its own already separates a copy.

## What failed

Marking every store that takes the path without an inventory also marked an honest one. The test with a power loss at every write showed that a crash between Pebble's new
`OPTIONS` file and its entry took that path, and so had skipped the checksums too. The path now also needs the listed `OPTIONS` file to be gone.

## Costs

It deleted the check of file times (50 lines, and 50 of tests) and added about 300 lines, mostly the command. Two current disks of three, one of them at a new address, no longer recover without
`--assume-current`; four tests of address changes now run it. The first start on data of 9c81c87 or a97cea8 needs every node. A rollback at the same address while all witnesses are down
remains, as an assumption in the guarantees.
