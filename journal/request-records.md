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
