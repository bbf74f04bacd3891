# Telling a torn frame of the write-ahead log from a corrupt one

## Problem

A crash may tear the log's last frame, which was never acknowledged and must be dropped. Damage anywhere else has lost
acknowledged entries or votes, and must stop the node. The first format had a length and a checksum for each frame, and
reported corruption only if a valid frame followed the invalid one *at the offset that its length gave*.
`TestDamageBeforeTheTailIsAnError` damages every offset of a small log. A bit flipped in a length, a zeroed range over two
frames, a truncated file and a missing file each dropped frames without an error.

The checks above the log do not close that hole. A replica's record numbers show a gap only if that replica wrote again later,
and any later frame carries a sync count that satisfies the peers.

## Options

1. **Search the rest of the file for a frame with a valid checksum.** That is a checksum at every offset. Worse, a reused file ends
   in old rows, so a user could store bytes that pass as a frame of a future segment, and keep the node from restarting. Not built.
2. **Check the sync counts in the frames for gaps.** It needs no new format, but the count restarts with each boot, and it
   sees nothing in the last segment. Not built.
3. **A random marker for each segment, and a sequence number for each frame** (chosen). The marker is in the file's name and starts
   each frame, so one substring search finds any later frame. The sequence numbers span segments, which shows a lost end or file.

The cost is 16 bytes a frame, one directory sync a checkpoint, and one sync each at open and close. Two losses remain
invisible to the log: its last frame after a crash, which peers detect through the sync count, and its whole first segment.
