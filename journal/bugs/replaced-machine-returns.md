# A replaced machine returned, and fought its successor

**Found by.** An independent test of membership changes.

**How it showed.** A dead machine booted after a new one had taken over its advertised name. The two stores replaced each other without end, and
mutations failed.

**Cause.** A replaced store always asks to join again, which replaces any other store at its address. Both processes also had one name on the network.

**Fix.** Before it listens, and before a replaced store joins again, a node asks its own advertised address which store is there. It exits if another
answers. Refusing only the join would leave two processes with one name.

**Cost.** A start takes up to 1 s longer where that address is silent. A node that cannot reach its advertised address is not protected.

**Test.** `TestAdvertisedAddressMustNotLeadToAnotherStore`, `TestReplacedStoreRejoinsOnlyIfItHasItsAddress`.
