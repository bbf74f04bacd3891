# Only a deploy changes the Go version

## Problem

A Go server made its version current by starting. The catalog therefore had to guess which starts were meant: it ordered versions by
estimated process start times, and kept tombstones and a list of 202 replaced versions. Five known ways remained in which a supervisor's
restart of an abandoned binary replaced a later version, and three in which a first upgrade left no server. One Go server that joined a
TypeScript cluster also made every plain server refuse clients, even after it had exited. No inference can fix the simplest case: a
version that never reached storage looks exactly like a new one.

## Options

| Option | Outcome |
|---|---|
| Compare-and-swap on the replaced version | Not enough: after a rollback to 1, an abandoned "2 replaces 1" wins again |
| A build number that must rise | Safe, but a rollback needs a rebuild, and a start still changes the cluster |
| A command that must reach a new server | A waiting server is not ready, so a load balancer never routes to it |
| A request in storage, which a waiting server claims and executes | Needs claims, expiry, and a relay of progress and errors, with a second process that can die in each step. Not built |
| **A waiting server stores a manifest; any server deploys from it** | Chosen. The deploy has one proposer, as for TypeScript, and both languages share one code path |

A waiting server renews an announcement each second, which counts for 5 s. Safety does not depend on those times: only a server that has the
code activates a version, so a deploy that trusted the announcement of a dead server is abandoned, 3 s after the announcement expires.

Storage refuses an activation that lacks `is_explicit`, so an old binary cannot bring the old behaviour back.

A run beside real servers of d8c76a2 found what the unit tests could not: a deploy through a server without the code leaves a target pending although no table
changes, and the old servers' queue check panicked on that. Such a target now has no queue.

A plain server now stays ready beside a Go version if it can run the deployed bundle. Before, it was not ready, which sent clients to servers
that had the Go functions but also ended all service when those exited. The price is that its clients get `unavailable` for Go functions.

`--go-version` accepts `App.Version` without the hash of the declarations, unless that matches two versions. Preferring the waiting version
looked friendlier, but a replaced server waits too, so a repeated command would have rolled back.

The order of deploy *commands* (`order.go`) stays: a command that a paused server delays must not replace a later one.

## The first upgrade from an early release

Old servers did not queue the values that they wrote, so this upgrade scanned twice and paused the whole cluster for the second scan. No such
server can run any more. The lenient checks now replace the exact checks inside the ordinary backfill, and nothing pauses.

Format version 1 does not say whether a string was a `time.Time`, so a narrowed type cannot be told from an unchanged type with a bad row.
Both were accepted; both are now refused with the row. The way past is `--allow-unreadable-rows` rather than `--allow-breaking`, which users pass for
unrelated removals.

## Recurring jobs

Runners store the schedules of a release up to 1 s after its activation. If all servers stopped in that second, the next deploy left the stored job
two schedules behind, and an occurrence was skipped or added. Writing the *new* schedules with the record is unsafe, since activation is a later step
that may fail. So the proposal writes the schedules of the *active* release, and only for jobs that it adds or reschedules: other deploys do not
need the region of the jobs.

## Deleted, and costs

`history.go` (232 lines), the pause, `--rollback` and the server's `--allow-breaking`. The catalog's source went from 2,608 to 2,500 lines, with
the announcements and schedules. Each Go upgrade takes one more command, and a waiting server makes one small commit a second. A deploy through a server without the
code takes up to 1.5 s longer, until a waiting server's next round of maintenance.
