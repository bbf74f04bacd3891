# The memory of clients

## Problem

The gateway's quotas counted the text of arguments and of incomplete requests. Memory went elsewhere: `{"a":0},` is 8 bytes
of text and 370 as a map, and results, joined group values and read sets were not counted at all.

Peak resident memory of `readset dev` with TypeScript functions and `GOGC=200`, on 4 cores of a busy machine with 125 GiB.
Three runs each, alternating. A bystander sent a small query over HTTP every 20 ms.

| One anonymous caller | Before, GiB | After, GiB | Bystander's worst delay before | After |
|---|---|---|---|---|
| 12 mutations of 16 MB of `{"a":0}`, to a missing function | 9.81, 9.73, 9.81 | 0.39, 0.37, 0.38 | 0.39 s | 0.23 s |
| One socket, 40 groups of 256 copies of a 1 MB result, never read | 27.6, 22.6, 24.5 | 0.77, 0.77, 0.77 | 2.6 s | 0.05 s |
| One socket, 4,000 distinct results of 1 MB, never read | 3.82, 3.81, 3.82 | 1.57, 1.57, 1.57 | 3.1 s | 3.3 s |
| 4 queries with 7 MB of arguments | 0.88, 0.96, 1.09 | 1.93, 1.96, 1.93 | 4.9 s | 0.11 s |

1.57 GiB is three times a connection's 512 MiB, which is the collector's factor. In the last row the four are now parsed at
the same time, within the budget, instead of one after the other on the task that admits all subscriptions.

The third row's bystander is no better off, and up to a fifth of its queries are refused before and after. Each of the 4,000
queries must run before its size is known, and that is a matter of sharing processors.

A caller may use its share. Twelve mutations of 7 MB each fit a connection, and took 4.35 GiB of the default 31 GiB (4.40 before).
With `--client-memory 2GiB` they took 0.39 GiB, and 20 sockets with 500 distinct results each took 2.70 GiB.

## Who pays for a shared result

| Option | Verdict |
|---|---|
| Every subscriber, in full | 200,000 subscribers of one 100 KB result would be charged 20 GB. Kept for the connection's limit only, where it makes the limit independent of who else subscribes |
| Each subscriber its fraction | Wrong as soon as the others leave, until the next push |
| A cleanup that the collector runs | Counts garbage, so a full budget would stay full until a collection that nothing triggers |
| The scheduler, per query | Misses the older results that slow readers keep as the bases of deltas |
| The first holder's caller, until the last holder drops it | Chosen. The server's sum is exact, and a caller cannot shed a charge by handing the result to its other connection |

The chosen one has a flaw: a caller stays charged for a result that it has left and others keep.

## How much one caller gets

A fixed limit per caller is too high for a small machine, or too low for the anonymous users behind one proxy. The rule here
is the dynamic threshold of shared-buffer switches: a caller may hold as much as remains free. Adding the connection's own
bytes to that comparison refuses a caller's largest connection first, so a small client behind the same proxy still fits.

My first version gave updates twice the limits, to cover a subscription that holds its old and its new result. A test in which
every result of a full connection changed at once ended some subscriptions now and then: the doubled connection exceeded its
caller's share. Now such a subscription drops its old result and sends the new one in full.

## Arguments

Validating without building maps would remove one of three expansions; the function's own decoding and the check of written
rows would remain. An estimate from the shape of the text covers all three with one scan. For eleven shapes it is 1.3 to 5.8
times the measured tree with its text (`TestEstimateCoversTheParsedArguments`). A Go function can still exceed it, with a slice
of large structs whose fields are all optional.

## Memory that outlived its charge

Reading the code for references turned up three that no measurement had shown. A query lists closed subscriptions until they
outnumber its open ones, which kept the results of closed groups and of finished one-time queries. A blocked connection's
dirty list kept closed subscriptions. And a group with one failing member kept all the others' results without ever
delivering them to the gateway.

## Cost

`BenchmarkHerd`, process CPU per push, six runs each, alternating:

| | Before, µs | After, µs |
|---|---|---|
| 1 subscription per socket | 13.9 to 15.0 | 13.9 to 15.5 |
| 10 per socket, first version | 2.6 to 2.9 | 2.8 to 3.3 |
| 10 per socket | 2.74 to 2.88 | 2.92 to 3.03 |

The first version checked the caller's share on every push, and read the holder count before it raised it, on the cache line of
the result's size. The cost fell from about 0.35 to 0.27 µs without the check, and to 0.18 µs with one atomic addition on a
line of its own. A mutation in `BenchmarkClosedLoop` took 127 to 134 µs before and 120 to 144 after, which is within the noise.

## Not charged

The memory of a run itself: its reads, its writes and its result until it is delivered. Those have limits per run, and
TypeScript heaps have a budget of their own. A group can also keep a second result of a member during a round. Neither are
the headers of HTTP requests charged, nor the admin's imports and deploys.
