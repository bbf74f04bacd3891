# A Go server that was stopped during a storage outage left the others paused

- **Found by** an independent test of the fixes to Go upgrades.
- **Symptom.** In the first upgrade from 9c81c87, the new server got SIGTERM during [its pause](old-key-unreachable-after-upgrade.md) and an outage of 25 s. It exited with 0, and the old servers never answered again.
- **Cause.** It tried once to end the pause.
- **Fix.** It retries until storage answers, and logs that it waits.
- **Cost.** Its exit waits for storage, or for a second signal, which is then like a crash.
- **Test.** `TestServerThatIsStoppedDuringAnOutageEndsItsPauseAfterwards`.
