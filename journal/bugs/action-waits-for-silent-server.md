# An action on a silent server never ended

**Found by** an independent test of the clients on mobile links.

**How it showed.** After SIGSTOP of its server, an action of either client had no answer in 60 s. A mutation of the same moment committed on another server within 2 s.

**Cause.** An action is an HTTP request beside the WebSocket, and only its caller could end it.

**Fix.** 10 s after a client has left a server for its silence, it treats the answers of that connection's actions as lost, and repeats the requests with their ids.
Ending them at once was rejected: a phone leaves its server at each outage of 2 s, and a repeated request gets `outcome_unknown` for an action that has started.

**Cost.** An action that is still running 10 s after such a silence reports `outcome_unknown`, even if its answer would have arrived.

**Still open.** Nothing watches a server that the client has left for another reason, such as a move. If it is then paused, the action waits for it, or for the caller's timeout
(`TestKnownIssueActionWaitsForAServerThatIsPausedAfterAMove`).

**Tests.** `TestActionIsRepeatedAfterItsServerFallsSilent`, `TestActionKeepsItsAnswerAcrossAShortSilenceOrAMove`, and their counterparts in `actions.test.ts`.
