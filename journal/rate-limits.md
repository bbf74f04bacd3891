# Rate limits, and measuring each function

## Rate limits

An app's own bucket row passed 10 of 30 calls, but limited none of 100 calls that threw, since a throw rolls the row back. Guessing a code is made of such calls.

| Option | |
|---|---|
| A bucket in each server's memory | No storage cost, but the limit grows with the number of servers, and a restart resets it |
| A transaction of its own before the mutation | A retry of a committed request would be charged again, and could be refused with an error that says it did not commit |
| A write in the mutation's transaction, also when it throws (chosen) | A thrown error already commits its request record. One key holds the time at which the allowance is full, so there is no counter to refill |

The refusal has a code of its own, which is not retryable. With `overloaded`, the clients would retry it forever, and it would block a client's later mutations meanwhile.
A refusal on an old snapshot could be wrong by the snapshot's age, so it reads the clock as `isPast` does. The cost is that a refused request with a client's id still commits its record.

## Metrics

A Prometheus histogram adds a float with a compare-and-swap loop and changes two more words, on every run of a hot query on every core. A meter is three integer additions in one
cache line, with five buckets, and is converted at each scrape.

`readset logs` reads a buffer in each server. Storing the lines in the cluster would make every `console.log` a commit, and lose the lines of an outage, when they matter most.
