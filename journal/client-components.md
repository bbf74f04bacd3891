# The parts of the storage client

## Problem

`kvclient.Client` had 73 methods in 19 files and 30 fields, and any method could touch any field. Merges, relays and request homes
each change one concern of it. Its feed took one observer, so the job runner wrapped the whole store, and removed the answers to its own
value requests from the cache's updates.

## Options

1. **One package and one mutex for each part.** A batch of answers would take up to three locks, and the feed and the committer both read routes
   (`isUsable`, `lossCount`) on every message, so routes would have to become immutable copies. Not built.
2. **Parts that own their fields, under the mutex that serializes events** (chosen): endpoint, router, dispatcher, stamp source, feed, committer and
   admin. Each uses only earlier parts, and the `Client` passes events between them. No call site outside the package changed.

For the feed, a handle returned by `Follow` would race with the first update, so `FetchValue` is a field of the update, bound to its observer. An observer
that joins late gets a reset instead of a catch-up of its own, which would need a second position and a second request to the oracle.

## Deleted, and costs

The store wrapper of the job runner, with its table of requests in flight (25 lines), and the probes that completed the status of
leaders older than d8c76a2 (30 lines, and their test). A further observer costs one copy of the update's header for each update.
