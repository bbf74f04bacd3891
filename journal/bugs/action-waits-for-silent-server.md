# An action on a silent server never ended

**Found by** an independent test of the clients on mobile links.

**How it showed.** After SIGSTOP of its server, an action of either client had no answer in 60 s. A mutation of the same moment committed on another server within 2 s.

**Cause.** An action is an HTTP request beside the WebSocket, and only its caller could end it.

**Fix.** 10 s after a client has left a server for its silence, it treats the answers of that connection's actions as lost, and repeats the requests with their ids.
Ending them at once was rejected: a phone leaves its server at each outage of 2 s, and a repeated request gets `outcome_unknown` for an action that has started.

**Cost.** An action that is still running 10 s after such a silence reports `outcome_unknown`, even if its answer would have arrived.

**After a move.** Nothing watched a server that the client had left for another reason. If it was then paused, the action waited for ever. A client now dials that server every 10 s while it owes an answer.
A race without a hello counts as a silence if it takes its whole 10 s, or once refusals have lasted for the hour that an action may take. A first limit of 5 minutes lost the result of a long action after a Go upgrade, as an independent test showed. It counts only while the client's current connection works.
The call is thus repeated at most 30 s after a pause. That costs one handshake per 10 s for each former server with pending actions.

| Rejected | Why |
|---|---|
| A deadline | An action may run for an hour |
| Polling `/healthz` | A browser has six HTTP/1.1 connections to a host, so six long actions would make a healthy server look silent |
| Heartbeats in the action's response | React Native's `fetch` and buffering proxies hide them |

Behind a load balancer, an action may run on another server than the socket's. A dial then says nothing about the action's server, and the proxy's timeout ends that wait.
A dial that reaches a paused server is hedged, so it ends no action.

**Open.** A silence of the socket's server does end the actions that run on others: after 10 s the client repeats their requests, and gets `outcome_unknown` although each action completes.
The client cannot tell which server has its request. No fix has been tried beyond the rejected options above. One could let a repeated request await the result of the first, which the servers do not keep today.
`TestKnownIssueSilentServerEndsActionsOnOtherServers` shows it for the Go client.

**Tests.** `TestActionIsRepeatedAfterItsServerFallsSilent`, `TestActionKeepsItsAnswerAcrossAShortSilenceOrAMove`, `TestActionIsRepeatedAfterAServerThatTheClientHasLeftFails`, and their counterparts in `actions.test.ts`.
