# An outdated store at a new address leaves a silent node behind

A record check started an outdated image of a store at a new address. Its peers exposed it, it rejoined as a new store, and every region was repaired. `readset status`
stayed unhealthy, since the old store was still in service at the old address.

A store counts as replaced only when another one takes its address. I first meant to let the new store name its predecessor, whose id is on the discarded disk. That is wrong
for the usual way to get here: the clone of a volume, whose original still runs at the old address and holds current replicas. Placement would treat the original as dead at once.
So the cluster cannot decide this, as it cannot for an empty disk at a new address.

The defect was that nothing said what to do. The problem in `status` now names `readset node decommission`, and the runbook has the case.
`TestAssessNamesFrontierHolders` checks the message.
