# One cluster version

## Problem

Processes inferred each other's release from unrelated fields: two flags in each peer batch, the absence of a field in region reports, a flag in
routes. Each new format needed another flag and a fallback, none of which could ever be deleted, and nothing kept an old binary from returning after a new
format was in use. Large regions, request homes, merges and unique indexes all need such a gate.

## Design

The system region holds two numbers. The directory first raises the *required* version. Each store writes it to its identity, syncs, closes the connections of
older processes, and reports it. Once all stores have, the directory raises the *active* version, which is the only one that other code reads.

The first version is 3, because d8c76a2 has protocol version 3 and refuses any other, and refuses store formats above 2. The hello and the store's identity
now carry the required version, so that binary is refused by its own checks, and prints the cluster version. Dropping its messages would have looked like an outage.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Steps | Two | One. A follower could append a new command before it has heard of the version, and then be restarted with the old binary. The version in every message would close that too, but needs a sync on the path of Raft messages |
| Counting old servers | Each store reports its open connections, whose first frame names a version | The servers' membership records. Storage knows nothing of them, and commands such as `backup` have none. A paused server also keeps its connections, but not its record |
| No server is connected | Wait | Rise. An upgrade of storage during an outage of the servers would lock out a Go app that has not been rebuilt |
| A dead store | Wait until it is decommissioned or replaced | Rise without it. That is safe, but its old binary may be needed for a majority a minute later |
| Trigger | Automatic after 5 s, with `--max-cluster-version` to hold it | A command. A forgotten step would leave features off in silence |

## Costs

Two bytes in each envelope. An old server that is down for over 5 s while a new one runs is refused when it returns. A server of 9c81c87 looks like one of
d8c76a2 on the wire, so it is refused only after the rise; the manual says to stop it first.

`make test-upgrade` first passed with 7,850 mutations and 12,395 deltas checked, through 19 restarts.
