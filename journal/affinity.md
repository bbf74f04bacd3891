# Affinity keys

## Problem

Clients landed on random servers, so each server ran every depot's board and cached every district.

## Options

| Option | Verdict |
|---|---|
| The client sends its key, and the server redirects | Not built. It costs each connection a second handshake, and needs servers to agree on a table |
| Clients rank the servers by a hash of the key and the URL | Chosen. It needs no state, the keys of a failed server spread over all the others, and the key stays private |
| Load bounds by a central assignment | Not built. Each server compares its connections with the reports that the dashboard already exchanges, and turns clients away to their next server |

## Which URLs a client accepts

A client sends its token to the server that it chooses. The first version took any URL from a server that listed itself, so one wrong `--advertise-url` could
send tokens anywhere. A shared domain suffix is no proof of ownership, and wildcards do not suit IP addresses. So the app gives a predicate, and without one the
list is ignored. The predicate sees only normalized URLs, and an `https` server cannot name an `http` one.

## Results

`readset-bench dispatch --scale 0.03 --subscription-servers 6 --duration 20s`, alternately, on 6 cores of a Xeon VM whose other cores were busy:

| | Without | `--affinity` |
|---|---|---|
| Distinct intervals | 556,000, 555,000, 556,000 | 546,000, 548,000, 550,000 |
| Re-runs a second | 7,559, 7,584, 7,601 | 7,608, 7,404, 7,665 |
| Storage reads a second | 744, 737, 699 | 788, 941, 1,757 |
| Server cores | 1.89, 1.99, 1.94 | 1.79, 1.95, 1.99 |
| Claim to board, p99 | 30, 79, 48 ms | 51, 55, 41 ms |

**The depot as the key gains nothing measurable here.** Only one of a driver's four queries belongs to that depot. The queue is that of another, and most
intervals and re-runs belong to queries of one driver. The extra storage reads may be clients that were turned away while all connected, and returned during the
measurement; that was not confirmed. A key that covers all that a client reads, such as the district, needs more districts than this scale has, and was not measured.
