# Model checking the intent feed

## Problem

[The intent feed](intent-feed.md) removes most quorum rounds, and replaces each with an argument. A simulation finds a bad
interleaving only by chance, and only after the code exists. The worst one below takes 17 particular steps.

## Options

1. **Spin.** A second language and a C compiler in the test path. Not tried.
2. **One model of everything.** Not tried: the commit protocol alone has 46 million states with two transactions.
3. **Five small models in Go, on a breadth-first search of 130 lines** (chosen, `internal/testing/model`). Each assumes what an earlier one checks.
   The search stores whole states, so it is exhaustive within its bounds, and its traces are shortest.

Three reductions made the bounds affordable. None removes a behavior.

- A message that states a lasting fact is deliverable whenever the fact holds, so there is no network in the state.
- Reads, frames and watermarks change no server. All that are allowed happen in every state, and the state keeps only what they denied.
- Witnesses answer at once, since a report can only make more grants acceptable. With a step for each report, two terms, two membership
  changes and two timestamps took 18,048,307 states and 31 s. Without, they take 97,563 and 0.1 s.

## Holes in the design

All five were suspected from reading, and then reproduced. The search found no other. The name of the variant that has each hole is in
parentheses; `go test ./internal/testing/model/commit -v -run Needed/too-old-aborts-early` prints its trace.

| Hole | Execution | Fix |
|---|---|---|
| An early abort on "too old" hides a commit (`too-old-aborts-early`) | A deposed leader holds a prepare. Its successor commits it and reports the watermark, and the other region drops the outcome. The deposed leader's recovery is told "too old", releases the lock, and reads without the write. The fence allows that read, as the successor never needed a grant. | "Too old" only proposes an abort. The locks last until that entry applies. |
| A resent request loses its mark (`resend-loses-the-mark`) | A new leader locks for two transactions. The first gets a grant from a new oracle, so the second is resent without a mark. The deposed oracle grants it, and reports from before the failover make that acceptable. That oracle's fence never rose. | A transaction is marked or not when it locks, and each resend carries that. Only an accepted grant ends marking, per region and term. |
| A repeated grant is older than the locks (`prepare-names-no-term`, `refusal-forgotten`) | A copy of a Prepare locks again, at a successor or after a refusal, and gets the first grant, below reads served since. | A transaction locks once per region: a Prepare names one term, and the leader remembers its refusals. |
| The watermark passes a transaction whose resolve is not committed (`watermark-*`, `early-resolve-*`) | It has only shared locks there, or is resolved early, or its resolve is an entry that an election drops. The outcome is dropped, and recovery aborts a commit. | The watermark counts every transaction from its lock until its resolve is applied. An early resolve changes only rows and locks. |
| A fill checks only skipped intents (`fill-checks-only-skipped-intents`) | The key is cached, and an intent and its value arrive. An older fill is then installed, finds no skipped intent, and answers with the old value. | The server logs all intents, and the changes of gaps. A reset of a gap raises that log's floor. |

One rule proved unnecessary. A witness need not follow the leader whose term it reports. The model lets it report any term at or above
its last vote, and is safe.

## Results with the fixes

No state violates a property. A variant removes one rule, and its test requires the violation. Every property has at least one variant.
Each run must also reach its goals, such as two prepares of one key at a new leader, so that a model cannot pass by doing nothing.

| Model | Properties | Variants |
|---|---|---|
| `timestamp` | An accepted grant exceeds all issued before the locks; none is issued twice | 10 |
| `fence` | Reads are exact | 12 |
| `commit` | Atomicity, exact reads, serializability, real-time order; no lock remains when no step is possible | 26 |
| `feed` | No frame or answer omits a commit | 11 |
| Relays in `timestamp` and `feed` | The same through a relay, and its fence is sound ([oracle-relays.md](oracle-relays.md)) | 4 and 5 |
| `cache` | Cached answers are exact; a query is marked for every commit above its label | 16 |

`go test ./internal/testing/model/...` runs the default bounds and all variants in about 15 s on two cores. With `-large -timeout 0 -p 1` it adds
about 15 minutes, and needs 19 GiB.

| Model | Bounds | States | `-large` |
|---|---|---|---|
| `timestamp` | 4 nodes, 2 terms, 3 membership changes, 3 timestamps | 855,488 | |
| | The same with 3 terms | 96,811,668 | Yes |
| `fence` | 2 leaders, 2 transactions, 4 timestamps | 650,014 | |
| | 3 leaders, 1 transaction, 3 timestamps, a split | 586,800 | |
| | 2 leaders, 3 transactions, 4 timestamps | 11,236,384 | Yes |
| | 3 leaders, 2 transactions, 4 timestamps | 3,588,855 | Yes |
| | 3 leaders, 2 transactions, 3 timestamps, a split | 12,216,560 | Yes |
| | 4 leaders, 1 transaction, 4 timestamps, a split | 24,878,071 | Yes |
| `commit` | One transaction that writes both regions: 2 elections, an extra grant, both floors | 863,142 | |
| | One that reads one region and writes the other: 1 election, an extra grant, both floors | 183,187 | |
| | Write skew: 1 election, 1 uncommitted entry | 619,041 | |
| | One in two regions and one in one: 1 election, an extra grant | 526,855 | |
| | One that writes both: 4 elections, an extra grant, both floors, 3 uncommitted entries | 4,594,136 | Yes |
| | Write skew: 1 election, an extra grant | 45,671,811 | Yes |
| | Write skew: 2 elections | 15,341,058 | Yes |
| | Two that update the same keys: 1 election, one floor | 13,399,045 | Yes |
| | One in two regions and one in one: 2 elections, an extra grant, one floor | 18,176,465 | Yes |
| `feed` | 2 leaders, 2 transactions, 4 timestamps | 705,834 | |
| | 3 leaders, 2 transactions, 5 timestamps | 57,058,283 | Yes |
| `cache` | 3 timestamps, 1 fill in flight | 921,565 | |
| | 3 timestamps, 2 fills | 3,533,937 | Yes |
| | 4 timestamps, 1 fill | 20,783,581 | Yes |

`fence` and `feed` always allow one oracle failover, and `cache` any number of gaps, one at a time. In `commit`, an extra grant reaches one
participant only, as after a failover, and a region has up to 2 uncommitted entries unless the table says otherwise.

## Not modelled

- Raft itself, restarts and disks. The models assume that a committed entry survives, and that a vote is durable.
- The composition of the five models, which is argued in their package comments.
- Spans. Each region has one key, so phantoms, intents that name spans, and a request to a region that no longer owns its span are missing.
  An answer from history needs that check too, since another participant also has a commit at that timestamp.
- Splits together with transactions in two regions, garbage collection, request records and catalog versions.
- Time and fairness. `commit` lets a leader without a grant refuse at any moment, and the product needs a short timeout for that. Such a lock
  has no prepare for recovery to find, and waits forever if another participant never asks this oracle.
