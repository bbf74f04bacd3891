# A replica that applied a merge during a snapshot kept rows without a region

**Found by** a review of the design, in the simulation with unchanged storage code.

**Symptom.** The appends with a merge reached a store late, while it received a snapshot from after a further split. The source's rows stayed in the engine, outside every region.
A later small snapshot of those keys inherited them, and a read returned a deleted row, in 9 of 10 seeds.

**Cause.** A snapshot that is not resumable chooses the keys to replace when its transfer starts. A split ended the transfer for that reason, and a merge did not.
And a snapshot of up to 4 MiB for an empty replica is a batch that deletes nothing.

**Fix.** Splits and merges call one function, `observeSpanChange`, which ends the incoming transfer. A small snapshot is a batch only if its span is empty, and otherwise replaces the span.
So the rows that 7038974d may have left cannot return either.

**Cost.** Three seeks for each snapshot of an empty replica.

**Tests.** The simulation checks at each installation that every row has a region. Without the fix, `delayed-merges` fails in 15 of 30 seeds (breakage `merge-keeps-snapshot`).
`TestTransferReplacesExactlyTheRegionInOneDurableStep` has rows without a region.
