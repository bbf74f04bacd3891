# A large reservation blocked rows that its mutation never touched

**Found by** an independent test of the reactive tier.

**Symptom.** A mutation read 600 scattered rows and met one conflict. A write between two of those rows waited 3.0 s.

**Cause.** To fit one message, a reservation of over 512 keys named only the span of each part.

**Fix.** It names the exact keys, one part at a time; each later part extends the granted reservation. The write then took 32 ms.

**Cost.** One round trip for each 512 keys of the largest region, and as many entries in the lock table as the commit has.
A node of 9c81c87 keeps only the last part, so small mutations can starve a large one while its servers are newer than its storage nodes.

**Tests.** `TestReservationHasExactlyTheKeysOfItsTransaction`, `TestExtensionAddsKeysToAGrantedReservation`.
