# Large results on slow links

## Problem

Nothing was compressed, and a connection wrote one message at a time. The reply to a claim waited for the whole of a large result that had started before it.

## Compression

| Option | Verdict |
|---|---|
| `permessage-deflate` | Not built. Clients may then compress too, and browsers compress every message, so the server would inflate each claim and need limits for that. It also depends on the platform's WebSocket |
| Compress every message | Not built. A push is about 200 bytes and costs 10 to 15 µs, and a herd writes 200,000 |
| Compress the parts of a message above 8 KiB, each by itself | Chosen. The client inflates with `fflate`, on every platform. A part is compressed only as the socket takes it |

`BenchmarkDeflatePart` compresses 16 KiB of rows like those of a board to 23%, in 46 µs on a busy machine. That is 3 ms for each MB, for each client.

A client subscribed to 9,000 rows through a proxy that passed 1 Mbit/s, and sent a mutation 0.6 s later. Real processes, on a busy machine:

| | Bytes | Result, in ms | Reply, in ms |
|---|---|---|---|
| Before | 1,083,000 | 8,694; 8,675; 8,668 | 8,092; 8,075; 8,067 |
| Replies overtake | 1,083,000 | 8,801; 8,756 | 784; 707 |
| And compression | 178,600 | 1,466; 1,493; 1,457 | 708; 728; 743 |

## Replies that overtake

| Option | Verdict |
|---|---|
| A second socket or HTTP for mutations | Not built. It also passes the buffers of proxies, but splits a client's sequence over two connections |
| Every line may pass a download | Not built. The lease and the order of labels would have to know of it |
| Only queued responses pass | Chosen. They could already pass updates that were not yet encoded |

A reply still waits for the bytes in flight, 32 KiB in the kernel and one part. Other subscriptions wait for the whole download, and are stale meanwhile.
The Go client asks for both with `UsesCompression`. That is off by default, since most Go clients are services on fast links, where the CPU is the larger cost.
