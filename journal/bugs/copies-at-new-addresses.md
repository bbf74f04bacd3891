# Two copies at new addresses waited for each other

**Found by** an independent test of the fix in old-disk.md. Both nodes of a zone were copied to new machines, and never returned to service.

**Cause.** A store registers its address once it is verified, and each copy asked for the other at its registered address.

**Fix.** A store tells an unverified copy which stores it hears at unregistered addresses. Registering earlier would not help copies that are the majority of the system region.

**Cost.** One optional wire field. One node must keep its address until the copies are verified; see [all-addresses-change.md](all-addresses-change.md).

**Test.** `TestCopiesAtNewAddressesVerifyEachOther`.
