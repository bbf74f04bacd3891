# A torn sector kept a store from opening

- **Found by** a review of the [design with one sync](../one-sync.md).
- **Symptom.** A power loss that left a sector partly written made the node refuse to start, as if the file were damaged. One power cut could do that to a majority.
- **Cause.** Two checks assumed atomic sectors. A frame counted as torn only if a whole sector still held the fill's pattern. And `INVENTORY-TAIL`, which is overwritten in place, had a single record.
- **Fix.** Each frame is followed by an 8-byte terminator, which the next frame overwrites. An invalid frame is torn if 8 bytes of the pattern lie within it or its terminator, and no terminator precedes them.
  The tail's sector has the record in each half, so a tear leaves one whole.
- **Rejected.** Accepting the pattern at any offset, without a terminator: a damaged length then reaches the fill, and one missing last byte equals a damaged one.
  Opening such a store as an unverified copy: a single node would lose an acknowledged commit without an error.
- **Cost.** One more `pwrite` for each append, and fewer second syncs, since a frame may now end anywhere in a sector. The tail names its fill by a new key, so at its first start after a rollback 7038974d does not check
  the frames above the tail record. Those exist only after a power loss.
- **Regression.** A review found that the first version skipped that check after an upgrade too. Damage to an acknowledged frame, which 7038974d refuses, then passed as a torn end. A log whose tail record has the
  old key is now checked by the old rule, which still refuses a torn sector in it. The test is `TestLogWithoutTerminatorsAcceptsATornFrameAndRefusesDamage`.
- **Limit.** A hole of under 8 bytes with written bytes after it has too little of the pattern, and is refused as damage. That needs a disk that tears within a word and also writes out of order.
  That limit and the torn sector in a log of 7038974d are open: the node does not start. No fix is known but the two rejected options above: one accepts damage, and the other can lose a commit.
  No rule on the file can accept every hole: one of one byte is the same file as damage that gives an acknowledged frame that byte.
  Each byte less in the limit makes accepted damage 256 times as likely.
  Their expected failures are `TestKnownIssueShortHoleInATornFrameIsRefused` and `TestKnownIssueTornSectorInALogWithoutTerminatorsIsRefused`.
- **Test.** `TestStoreOpensWithATornSector`, `TestFrameTornAtAnyByteIsAccepted`, `TestTailRecordTornAtAnyByteIsAccepted`, `TestDamageToAnyBytesOfAFrameIsNoTornWrite`.
