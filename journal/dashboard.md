# A dashboard that shows the cluster, and knows when it is outdated

## Problem

Tried in a browser, the pages kept their last content after any failure, green badges included. No request had a timeout, and each page had its
own way to refresh, or none. Every page but Storage showed one server, so behind a load balancer it showed an arbitrary twelfth of the fleet.

## Refreshing

All pages now use one loop (`web/section.ts`), which owns the retries and marks its content as outdated on any failure. Refreshing had stopped
during a selection because replacing the rows dropped it. Rows are now compared with the old ones, and only changed nodes are replaced.

Polling the Data page too would have removed the event stream. It stays, since it is the one place where an operator sees a push.

With `readset demo`, two runs: a paused server shows as such after 3.8 and 3.9 s, and two killed storage nodes of three are named, with a lag, after 2.3 to 2.8 s.

A stale event of that stream first changed only a badge. It is now a failure of the section like any other, but the stream stays open:
subscribing anew each second might never get a result from an overloaded server. Silence on the stream is no failure, since
`--heartbeat-interval` may exceed the page's timeout. The page subscribes again at once, and that request fails if the server has.

The page was 16 requests. If one of the modules failed, the tab stayed blank for good, with no script left to retry. Behind a load balancer
each could also come from another version. The server now inlines the script and styles, and the policy allows them by hash.

## The cluster's view

| Option | Verdict |
|---|---|
| The browser asks every server | Not built. It needs a list of URLs, CORS for the admin routes, and a route past the load balancer |
| The viewed server asks the others | Not built. Servers would need an advertised address and certificates for it, and would send the admin token to addresses that may have been reused |
| Messages relayed by storage nodes | Not built. It would work without a majority, but adds a protocol to the storage tier for one page |
| Each server commits a report every second, and reads all at a fresh timestamp | Too costly when idle; see below |
| The same, but an idle server that nobody views reports every 30 s, and reads come from the cache | Chosen |

Percent of a core in an idle cluster of 3 storage nodes and 12 servers on 4 cores, three runs of each, alternating with no reports. Other cores of the machine were busy.

| | Busiest storage node | Mean of the servers |
|---|---|---|
| No reports | 3.46, 3.55, 3.43 | 1.41, 1.41, 1.35 |
| Every second | 4.86, 5.05, 5.35 | 1.53, 1.63, 1.68 |
| No reports | 3.20, 3.01, 3.41 | 1.25, 1.18, 1.36 |
| Chosen | 3.10, 3.18, 3.49 | 1.20, 1.23, 1.38 |

I had taken twelve commits a second to be free. They broke the limit of 5% for an idle node. The two changes were not measured apart.

That design had a fault: an idle server's report counted as current for 33 s. With one of 12 idle servers paused, a dashboard opened then said
"advancing, on 12 servers" for 28.7 s. One fix was to record when a viewer appeared, and give idle servers a deadline from then. It needs more state,
and is still wrong until the deadline. Now no report older than 3 s is shown or added up, and its server is listed as unknown. The price is
that an idle cluster shows that line for 3.7 to 4.0 s after the page opens (three runs, 12 servers on 2 cores).

The totals came from the last sample of the plots, and their label from the newest reports. After a pause they read "4 on 10 of 12 servers"
for 40 connections. Both now come from one list.

Ranking queries visits all of them, so servers do that only while a report says that someone has the Queries page open.

The cost of this design is that reports share the fate of storage. Without the oracle or the catalog's region, or while a report is locked by a commit
whose request record is in a lost region, the page shows its own server alone, and says so.

## Lag and status without the oracle

The lag was the newest timestamp minus the lowest frontier, and both stop with the oracle. It now runs to the oracle's last answer plus the local time
since. The wall clock would be simpler, but timestamps may be far ahead of it after a restore or a clock step.

Only the system region's leader has a status. Without one, the client sends every node the request by which it discovers the cluster, and names those
that do not answer in 500 ms. That needs nothing new in storage, and cannot say how long a node has been silent.

## Arguments as typed

The runner parsed its arguments and encoded them again. That committed 9007199254740993 as 9007199254740992, and the last of two members
with one name, both of which the server refuses over HTTP. The page now parses only to check the syntax, and sends the text. So do the filters.
