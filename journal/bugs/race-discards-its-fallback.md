# The Go client closed the connection that it had chosen

**Found by** an independent check of zone faults: in 3 of 11 runs, mutations stalled for up to 16.6 s. One server was silent, and the others told new clients to avoid them.

A race of dials keeps such a server as its fallback. When a later step made the fallback the winner, the end of the race still discarded the fallback, which was the same socket. The fallback is now cleared
when it wins. The TypeScript client compared the two. `TestClientKeepsAnAvoidedServerWhileTheOthersAreSilent` failed before.

The load generator uses this client, and busy servers ask to be avoided. So this may have prolonged the [zone faults](isolated-zone-moves-late.md) and the [runs at the fleet's size](../fleet.md#the-whole-fleet); neither has been repeated.
