# In overload clients left healthy servers, and goodput fell to zero

- **Found by:** `readset-bench overload` at five times the capacity. An independent study of the pool's classes found the causes.
- **Symptom:** No commit for 10 to 20 s, more reconnects than clients, and pushes tens of seconds late. One reset of all sockets at 70% load started the same loop.
- **Cause:** No heartbeat was queued while a prompt write was, and that queue was seconds long. Handshakes do not wait there, so any other server won the client's race. Overdue refusals preceded heartbeats too.
  The resumes then lengthened the queue, and the Go client retried each request of its backlog by itself.
- **Fix:** Heartbeats are queued regardless, and precede all work when late. Refusals take turns. Both clients bound their attempts after a refusal. [overload.md](../overload.md) has each change's gain, a failed attempt and what is left.
- **Cost:** A client's new calls wait behind its refused ones. A busy server keeps its clients until it asks them to move.
- **Tests:** `TestSimulatedBusyServerKeepsItsClients`, `TestLateHeartbeatsPrecedeAllOtherWork`, `TestRefusalsAfterAStallDelayNoOtherClass`, `TestRefusalsDoNotHideTheDelayOfAdmission`,
  `TestOverloadedServerHasNoSpareCapacityWhileItsClientsBackOff`, `TestRetriesDoNotGrowWithTheBacklog`; overload.test.ts.
