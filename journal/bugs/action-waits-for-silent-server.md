# An action on a silent server never ended

**Found by** an independent test of the clients on mobile links.

**How it showed.** After SIGSTOP of its server, an action of either client had no answer in 60 s. A mutation of the same moment committed on another server within 2 s.

**Cause.** An action is an HTTP request beside the WebSocket, and only its caller could end it.

**Fix.** 10 s after a client has left a server for its silence, it treats the answers of that connection's actions as lost, and repeats the requests with their ids.
Ending them at once was rejected: a phone leaves its server at each outage of 2 s, and a repeated request gets `outcome_unknown` for an action that has started.

**Cost.** An action that is still running 10 s after such a silence reports `outcome_unknown`, even if its answer would have arrived, unless its heartbeats do.

**After a move.** Nothing watched a server that the client had left for another reason. If it was then paused, the action waited for ever. A client now dials that server every 10 s while it owes an answer.
A race without a hello counts as a silence if it takes its whole 10 s, or once refusals have lasted for the hour that an action may take. A first limit of 5 minutes lost the result of a long action after a Go upgrade, as an independent test showed. It counts only while the client's current connection works.
The call is thus repeated at most 30 s after a pause. That costs one handshake per 10 s for each former server with pending actions.

A server that is paused after it has closed its listener refuses dials, and would so hold an action for that hour. But a server closes its listener only after its actions have ended: after SIGTERM, it did so
10 ms after the answer of an action of 16 s, and after that of one which it interrupted. Only a pause while it writes such an answer remains.

| Rejected | Why |
|---|---|
| A deadline | An action may run for an hour |
| Polling `/healthz` | A browser has six HTTP/1.1 connections to a host, so six long actions would make a healthy server look silent |
| Only heartbeats in the action's response | React Native's `fetch` and buffering proxies hide them |

Behind a load balancer, an action may run on another server than the socket's. A dial then says nothing about the action's server, and the proxy's timeout ends that wait.
A dial that reaches a paused server is hedged, so it ends no action.

**Actions on other servers.** A silence of the socket's server also ended the actions that ran on others, with `outcome_unknown` although each completed. The client cannot tell which server has its request, so the response now shows that itself.
With `?heartbeats=true`, the server writes a space every 2 s before the JSON, and each byte restarts the 10 s after a silence. Missing heartbeats alone end nothing, so an earlier server, a buffering proxy or React Native
behave as before. Behind HAProxy and nginx as documented, with one of two servers paused, 8 of 16 actions of 25 s returned their value, which is the healthy server's share; with servers of 7038974d behind HAProxy, 2 did.
The cost is that an error after the first space has the status 200. Rejected: letting a repeated request await the first one's result, which needs a commit for the result of each action.

**Open.** Where heartbeats are hidden, the silence still ends an action on a healthy server: `TestKnownIssueSilentServerEndsActionsWhoseHeartbeatsAreBuffered`, and a case in `actions.test.ts`. The client then has no sign
of which server runs it, so only the stored result would help.
And if only the action's server is paused, the call waits for the proxy: 182 s behind HAProxy as documented, in an independent test. `TestKnownIssueActionOnAnotherSilentServerWaitsForTheProxy` shows it.
A timeout from the first heartbeat on was weighed, and not built. It misses a pause in the first 2 s, and would lose the result of a healthy action behind a proxy that passes the first bytes and buffers the rest.

**Tests.** `TestLongActionSendsHeartbeatsOnRequest`, `TestHeartbeatsKeepAnActionAfterAnotherServerBehindItsLoadBalancerFallsSilent`, `TestActionIsRepeatedAfterItsServerFallsSilent`, `TestActionKeepsItsAnswerAcrossAShortSilenceOrAMove`, `TestActionIsRepeatedAfterAServerThatTheClientHasLeftFails`, and their counterparts in `actions.test.ts`.
