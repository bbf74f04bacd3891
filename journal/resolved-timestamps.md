# Resolved timestamps: rounds on demand, confirmed per pair of nodes

## Problem

A re-run at label L may read a key only once that key's frontier has reached L. So the delay of the
slowest frontier is added to every push, and its upkeep is paid by every node whether or not it is busy.

## Which timestamp a round resolves

The starting design takes a fresh oracle value every few milliseconds. The safety argument needs only
that the timestamp was issued before the probe was sent, and every stamp that a node has seen meets
that. So a round uses the node's newest stamp, from its own commits, from a peer's probe, or from a
server that is waiting for exactly that stamp. This takes the oracle off the push path, and lets rounds
run only when someone needs one. An idle node asks the oracle ten times a second, which also keeps
streams alive.

## Confirming thousands of leaderships

1. Raft's ReadIndex per region: one message per region and round. Not built.
2. Every probe lists every (region, term): simple, but 2,667 leaders x 2 followers x 250 rounds a second
   is 1.3 million lookups a second on an otherwise idle node. Not built.
3. A versioned set per node pair, with adds and removes (the starting design).
4. One epoch per node pair (chosen). The follower keeps a counter and no set. It raises the counter when a
   replica that it confirmed leaves its term; the leader then claims everything again. A leadership
   change costs the other regions of that pair one extra round trip, and a probe with claims validates
   itself, so churn cannot starve confirmation.

## Holds are incremental

A frame that restated all locked keys would resend a stuck 10,000-row transaction 250 times a second to
every server. Covering them with one span would delay unrelated keys. Frames therefore add and release
holds by id, and only for locks whose bound is below the frame's stamp.

## A bug in the first version

A frame does not wait for regions that are already held back, so that a region without a quorum delays
no other. The first version skipped every region that was held or not yet announced. On a node where
all regions were such, each frame went out before any probe was answered, and the regions never caught
up: after a leadership transfer to an empty node, commits timed out for good. A frame now waits for
every region that has caught up with the previous frame, and a held region's bound moves up whenever
its confirmation does.
