# Deltas and resume tokens

## Problem

A dispatch result is 2-5 KB, and a commit usually changes one row of it. There are about 10 changed results per commit,
half of them unshared, so a delta has to cost about a microsecond, and the per-push overhead has to be tens of bytes.

## Deltas

| Option | Outcome |
|---|---|
| A structural diff (JSON Patch) | Not built. It parses both values on the server, and a shifted list needs row identities that the gateway does not know |
| `permessage-deflate` with context takeover | Not built. It compresses per socket, so a herd shares nothing, and its 32 KB window does not span a 2,000-row result |
| One splice: strip the common prefix and suffix | Not enough. A claim removes a row near the top and adds one at the bottom, so the splice is most of the value |
| Splices found by probing (chosen) | Strip prefix and suffix, search the old text for up to 256 bytes from the middle of the rest, recurse on both sides |

The probe is longer than a row, because rows share their field names and a short probe matches the wrong one. It starts at
a `{`, because `bytes.Index` skips to its first byte and a brace occurs about once a row. A search budget keeps unrelated
values linear.

`go test ./internal/protocol -bench AppendDelta`, rows of about 190 bytes, one run on a shared 32-core EPYC:

| Edit | 25 rows | Bytes | 2,000 rows | Bytes |
|---|---|---|---|---|
| One field | 0.38 us | 18 | 23 us | 20 |
| Top row leaves, another enters at the bottom | 1.3 us | 245 | 88 us | 247 |
| Any row leaves, another enters at the bottom | 1.2 us | 239 | 83 us | 250 |
| Five rows replaced | 3.4 us | 580 | 47 us | 595 |
| Every row replaced (the full value is sent) | 18 us | | 2.0 ms | |

In the dispatch workload a push averages 220 bytes, and computing deltas is 1.2% of a server's CPU.

Offsets count UTF-8 bytes, which costs the server nothing; a JavaScript client keeps the value as bytes. For that it needs
the value's exact text, which `JSON.parse` loses. Sending values as JSON strings would escape every quote. Instead a message
is lines of JSON with `value` last, so the text is a slice of the line.

## Resume tokens

The starting design had the server send a token with hashes of the query and the result in each push. Over WebSocket the
client now hashes its own value, and only when it resumes. A push carries no token, and the server hashes a result only
when someone resumes on it. No query hash is needed: if the text that the client holds equals the current result, it is
right wherever it came from. A client that had applied a delta wrongly is repaired by its next resume.

The hash is SHA-256 cut to 128 bits, not a fast 64-bit one, because users write the rows and a collision is a wrong result.

Server-sent events must still carry a token, since `EventSource` computes nothing. It has a checksum over the query too,
so a damaged or foreign token is ignored.

A resume label at or above the cluster's fresh timestamp was never issued by it. Ignoring it would make the client see
labels fall, and waiting could take for ever, so the subscription ends with an error.

## Groups

A group is one subscription whose value is the array of its members' results. Slots, deltas, resume and both clients work
on it unchanged, and it cannot be half delivered. The cost is that the array and its delta are built per group, not shared.
