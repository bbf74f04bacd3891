# One sync for an append to the log

## Problem

Each append synced the segment, and then `INVENTORY-TAIL`, so that damage to the last frame could not pass as a torn write
([bugs/damaged-dev-sweep.md](bugs/damaged-dev-sweep.md)). A growing segment also needs its inode written. Appends took 17 to 19% of a storage node's CPU, and
replication was two thirds of a commit's latency.

## Options

With one sync, recovery has to tell from the disk alone whether an invalid last frame was ever complete.

| Option | Verdict |
|---|---|
| Sync the tail record every 100 ms | After a power loss, damage to the last frames passes as a torn write |
| Write each frame to two files, and sync both at once | The same two syncs of CPU |
| A checksum in every sector, so that each sector must be valid, old or new | Exact, and reuses old segments without writing them twice. But it is a new format, so the path with two syncs would stay for clusters that can still be rolled back |
| **Fill the segment with a pattern ahead of the frames** | Chosen. A torn frame has a sector with the pattern, and a damaged frame has none. Earlier releases read the pattern as a torn end, so it needs no cluster version |

My first rule looked only for a sector with the pattern within the frame's length. A flipped bit in that length reaches the fill, and passes. So the written bytes must also end
at a sector boundary, and the marker and sequence number on both sides of the length must be intact. That is exact only if the header lies in one sector, and the frame ends
at least 8 bytes from a boundary. The other frames, about 8%, keep the second sync. So does a frame that passes the end of the fill, which spares large frames being written twice.

## Result

`dispatch --scale 0.01 --rate-factor 3 --sockets 200` on 4 cores of a busy machine with ext4, alternately:

| | Mean append, ms | Mean replication, ms | Mean commit, ms | Storage CPU per commit, µs |
|---|---|---|---|---|
| Two syncs | 0.71, 0.66 | 1.77, 1.54 | 2.98, 2.54 | 822, 860 |
| One sync | 0.42, 0.41 | 1.21, 1.12 | 2.31, 2.26 | 820, 858 |

I expected less CPU too. With idle cores, shorter syncs only make smaller batches.

The damaged-file sweeps and the power-loss tests pass unchanged. New tests tear a frame at each sector, and damage the last frame after a power loss.

## Costs

- Small frames are written twice, once as the pattern. A segment ends with up to 512 KiB of it.
- The tail record is still written after every append, so the protection after a killed process is unchanged. After a power loss it may lack the last dozen appends.
  If the segment is then *also* replaced by its own earlier version from within those appends, only the peers notice, through the sync count.
- The rule assumed that a power loss does not tear a sector. A [terminator after each frame](bugs/torn-sector.md) has since removed that assumption.
