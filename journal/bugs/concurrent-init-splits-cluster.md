# Two `cluster init` commands made two clusters

**Found by.** An independent test of the operator's tools.

**How it showed.** Three nodes reported two cluster ids.

**Cause.** Each command checked the seeds, reserved nothing, and bootstrapped its own first seed.

**Fix.** An empty node keeps the first founder that is proposed to it. A command proposes to its seeds, and to a majority of its first seed's
`--join`, in the order of their advertised addresses. It adopts the founder that the first of them holds.

**Other options.** Bootstrapping the lowest address fails where the other nodes list only the first seed. A lease could expire under a paused command.

**Cost.** Most nodes in the first seed's `--join` must run. A reservation lasts until the node restarts.

**Test.** `TestConcurrentBootstrapsCreateOneCluster`.
