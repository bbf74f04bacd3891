# Freshness as a lease

## Problem

Each client entered and left a stale state by timers. The delay of a server added to the delay of its silence (2.8 s instead of 2 s),
`--heartbeat-interval` could disable the bound, slow callbacks delayed the mark or kept restarting it, and a round trip of 1 s was stale half of the time.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Results are current for 2 s from each answered ping | Every client pings more than once per 2 s |
| Derive the lease from the scheduler's `stale` notices | They come after 1.5 s, which leaves no time for a heartbeat interval |
| Each heartbeat lists the lag of every late subscription | No state to leave, but each message grows with the subscriptions |
| One time for each connection; the server marks a lagging subscription stale before it would end that lease | Chosen |

After each answer of the oracle, now every 100 ms, a sweep holds the subscriptions whose query has work left. A renewal takes the minimum over a
connection's subscriptions. Go callbacks left the socket reader, so a slow callback delays no renewal.

## Results

Four cores of a busy machine.

| Measurement | Before | After |
|---|---|---|
| Socket writes in 8 s, `dispatch --scale 0.01` at 500 commits/s, alternately | 83,760; 82,918; 84,723 | 72,231; 65,769; 75,874 |
| The same for each commit | 20.9, 20.7, 21.2 | 18.1, 16.4, 19.0 |
| Stale samples of an idle TypeScript client at a round trip of 1 s, in 55 s | | 0 of 5,229 |
| Messages to and from an idle client with `maxStalenessMs` 60,000, in 55 s | | 2 and 0 |

With one acknowledgment for each heartbeat, the last row is about 300 packets an hour. Packets were not counted.

## Costs

- The source grew: 811 lines were deleted, among them delay.ts, backlog.go and the recovery batches, and 1,205 were added.
- Each server asks the oracle 10 times a second instead of 4. Its sweeps take 3 µs for each commit of `dispatch`.
- A renewal visited each subscription of its connection, for 19 µs a commit. It now [skips that](server-profile.md) unless an update is unsent or a sweep holds one.
- A new client shows the results of an old server as stale.
- In Go only a label ends `Stale`, so a lapse still costs one `advance` for each subscription.
