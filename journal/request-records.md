# Where the request record lives

## Problem

A retried request must find the record of its first attempt, even if it now reads other data or runs newer
code. With the record at hash(identity, id), nearly every commit has two participants: two prepares, two
resolves and two outcome records, where one entry would do. 90% of the dispatch commits write one row.

## Options

1. **Derive the location from the arguments** by a rule in the function. A deploy can change the rule between
   an attempt and its retry. Unsafe.
2. **Store it wherever the first attempt writes, and have a retry fence every region.** One region without a
   majority would then block all retries, and plain HTTP callers cannot say which attempt is the first.
3. **Encode a region in the UUID.** The location stays a pure function of the id. But a marker and a region id
   leave about 30 random bits per millisecond, and ids made by ordinary UUID libraries would sometimes carry
   the marker by chance.
4. **The client names a home region** (chosen at first). A reply suggests the region that the mutation wrote. The client
   remembers it per function, attaches it to later new requests, and repeats it on every retry. A region id
   keeps its start key forever, so the record is stored under that key and never moves. A request without a
   home uses one of 256 anchors by hash. A wrong suggestion costs one more participant, as before.

## The id alone

With option 4 a client that sent one id with three homes committed three times, and 96% of the commits over shared connections had two participants anyway.
The record is now always at the hash, so every commit has a second participant, and that was made cheap:

- Records share few regions, and so their log entries. A small cluster has one, with the voters of the system region.
- Nobody waits for a record's resolve, which leaves with the next envelope to that node.
- An insert does not read its key first; the leader checks that it is absent.

One region carried 18,700 records a second, on one core. After a step to 26,000 it split only after two windows of 5 s, and the cluster refused a quarter of its load
meanwhile. I first blamed the network, until a histogram of round trips showed 3.5 ms beside a `timestamp` stage of 62 ms. The keys are hashes, so a region above 6,000 a
second now splits within a second, into as many parts as it needs.

With six or more stores, a region of records that loses its majority stalls its share of the requests without a home. No rule removes that. The location must follow from the id alone, and
an attempt that skipped it could commit a second time. Keeping all records with the oracle's voters would tie the two failures together, but bounds the cluster by those three stores.

## Expiry and wrong clocks

The floor first followed the oracle alone. If a majority of the nodes' clocks ran a day ahead for a few minutes, the floor
followed, and every new request was refused as expired until real time caught up. The floor now also stays an hour behind
the latest request that the region has recorded. The last hour of records of a region that goes idle is kept.

## Records of format version 1

Homes have left the protocol, so a server looks for a request of version 1 at the start of every region whose bound
(`max_legacy_request_millis`) covers its time. The cluster's description carries a bound for all regions, so that a region
without a leader delays only old requests.

That field was new, and so 0 in the description that a store of version 1 had saved. Nodes hand out their saved description
until a leader of the system region announces one, and 0 means "never had version 1". A retry in that interval ran a second time.
`TestReleaseRetryFindsARecordInItsHomeRegion` failed on it once, on a busy machine. The first boot of a store now saves the
bound as unknown, and `TestReleaseClusterInfoRulesOutNoRecord` asks a node that has no leader.

## Homes

With large regions, the second participant was the largest remaining cost of a commit. The id is now `UUID.HOME`, where the home is a key prefix that the client computes once,
from a rule that the function declares and servers publish. This closes the holes of options 1 and 4: no deploy can change an id, and the hash covers the home, so one UUID with three
homes is three requests by definition. The rule reads the arguments, so it also works on shared connections.

On 12 storage nodes with 80 regions for each district, 95.6% of the dispatch commits have one participant (one run, scale 0.01). Without homes, on 3 nodes, under 1% had.

| Choice | Rejected | Why |
|---|---|---|
| Rules in the `hello`, and again before a reply if they have changed | Only in replies | A driver sends one checkpoint in 7 s, so the first of each connection matters |
| The client encodes the key | The id carries JSON values, which servers encode | A client's error then costs only time, and no server version can move a record |
| The app declares the rule | Servers learn it | The id would expose arguments that the app did not choose. Learning can be added without a change of the protocol |

The model (`internal/testing/model/home`, 68,676 states) needs 13 rules. Two concern the upgrade, since a store of the previous release reports no homes to a backup:
a server must refuse homes below the cluster version, and so must a restore.

The sweep assumed 256 routing keys in regions that are always written. Homes broke that in three ways:

- A range deletion for each of millions of homes would slow all reads, so up to 256 records of a home get point deletions, in bounded steps.
- A bucket without further writes was never swept again. Each now stores its latest request time, and is swept when that has expired.
- The floor stayed behind the region's own latest request. With keys in time order, every region would have kept its records for ever. It now follows the store's latest request.

**Costs.** Up to 129 more bytes in each id, and 64 in each record's key. A sweep and a backup seek once for each home. A commit with one participant whose leader fails has an unknown
outcome until a retry finds its record, where two participants could be asked. The change deleted nothing.
