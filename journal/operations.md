# Certificates, alerts and units

## A certificate for each machine

All nodes shared one key, so a leak, or a retired machine, meant a new authority and three rolling restarts.

| Option | Verdict |
|---|---|
| Name each node's address in its certificate, and verify it | A node could no longer change its address, and a relay would need more. Any member can read all data anyway |
| Short lifetimes instead of revocation | Needs `ca.key` online |
| A list of accepted certificates on each machine | Adding a machine would touch all the others |
| Separate keys under one shared name, and an X.509 revocation list | Chosen |

`issued.crt` records every node certificate, since revoking only a machine's newest would leave those from before a renewal
valid. A process reads `ca.crl` once. Reading it again would not close the connections that exist, so a restart is needed
either way. A missing `ca.crl` is an error: otherwise one forgotten copy would silently accept a revoked peer.

## Alert rules

The rules had only been parsed. `promtool test rules` found two that could stay silent:

- The stalled frontier's alert had the holder as a label. Each change of holder made a new alert and restarted its 30 s.
- A labelled counter appears with the value 1, which `increase()` does not count, so the first expired request was missed.

There was also no metric for free disk space, although a full disk stops a node.

## Units

The units ran once under systemd 252, in an emulated Debian 12 machine with one storage node and one server, set up by the
steps of the operations guide with a JWT secret instead of an issuer. Start, deploy, backup, restart after SIGKILL, restart
and stop worked. Prometheus 2.42 scraped both over HTTPS and evaluated all 19 rules. The backup unit never deleted a backup,
and so would have filled its disk; it now deletes those older than 14 days after a success.
