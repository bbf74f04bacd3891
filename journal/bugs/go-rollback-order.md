# The documented rollback could not work for a Go app

- **Found:** An independent test upgraded a Go app from d8c76a2 with `--max-cluster-version 3`, ran `deploy --go-version`, and then restarted the servers with the old binary first, as the manual said. They exited, in 2 of 2 runs. Without that deploy they served.
- **Cause:** Without `--rollback`, an old server finds its version replaced. With it, the server activates its version itself, which upgraded storage refuses from an earlier release. `deploy --go-version` of the old version is refused too, since old servers never wait.
- **Fix:** The [manual](../../docs/upgrades.md#rolling-back) has the order that worked: stop the servers, roll back storage, and start the old servers with `--rollback`. It takes an outage, and lost no data.
- **Test:** None in the repository. The steps ran on real processes.
