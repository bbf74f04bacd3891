# Detecting an empty or old disk

## Problem

Raft assumes that a disk never loses a synced write. A node restarted on an empty disk or an earlier
image would vote as if it had never acknowledged entries, and a committed entry could be lost.

## Design

An empty disk gets a new random store id, and replicas are bound to store ids, so it is simply a new
store. The old one is marked replaced when the new one joins with its address, and repair starts at once.

For an old disk, each store counts its syncs of Raft state within each boot, and keeps the final count of
every earlier boot. Every batch to a peer carries that position, and the position last heard from the
peer. A store that is told a position which its own history lacks stops and rejoins as a new store.

## Options for the check at startup

- **Wait for every peer.** Safe, but with three nodes and one dead, a restart of another would never
  finish.
- **Wait for a majority.** Misses the case where only the leader heard the lost acknowledgement.
- **Per pair, plus a short wait for all** (chosen). Raft messages flow between two stores only once each
  has echoed the other's boot id along with what it heard. In addition a starting store waits up to 500 ms
  for every known store. The remaining gap is the one that no protocol can close: every store that heard
  the lost writes is unreachable too. The check runs on every batch, so evidence that arrives later still
  stops the store.

Two details came from thinking through restarts. A store must not publish a position to a peer before that
peer has vouched for it, or a second restart of the old disk would overwrite the evidence. And a sync that
only saves heard positions must not raise the count, or two idle stores would keep each other syncing.
