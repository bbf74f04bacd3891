# A copy that only waited invalidated its original

**Found by** an independent test of the fixes for copied stores. With C down, A started on a copy, which waited for C. Started on its untouched original,
A then reported lost writes and discarded the store, which left B without a majority.

**Cause.** The copy sent its sync count to each peer that had verified it, while it still waited for the others. B saved that boot, which the original lacks.

**Fix.** A copy sends only headers without a sync count until every store in service has verified it. It acknowledges nothing until then, so there is nothing for a peer to record.
Such a header asks for an answer, so two waiting copies send theirs only with each tick.

**Cost.** The peers of a copy can learn up to one heartbeat (100 ms) later that its wait has ended.

**Tests.** `TestOriginalStaysValidAfterItsCopyOnlyWaited` and `TestWaitingCopiesSendOneHeaderPerTick`.
