# A delayed deploy replaced a later one

- **Found by** an independent test of operator commands under faults.
- **Symptom.** A deploy of v2 hung on a paused server, and the operator interrupted it and deployed v3 elsewhere. When the server resumed,
  v2 became current.
- **Cause.** A deploy had no order until it published, and then built on whatever was current.
- **Fix.** The command fetches a timestamp before it sends the bundle, and the catalog keeps the start of the latest accepted deploy. An
  earlier one is refused. A deploy that changes nothing records its start too. A Go server counts from the start of its process, and a
  version that comes too late is retired.
- **Rejected.** Checking the request's context: no FIN reaches a server that is cut off.
- **Cost.** One more request for each deploy, and a catalog version for an unchanged one. The command needs a server that has the new path.
  Two deploys that start within a second may take either order.
- **Tests.** `TestDelayedDeployCannotReplaceALaterOne`, `TestGoServerThatWaitedForStorageCannotReplaceALaterVersion`.
