# `--rollback` on a binary of 9c81c87 cannot end the pause of an upgrade

- **Found by** a developer, with separate processes, from a lead in an earlier test.
- **Symptom.** The first Go upgrade from 9c81c87 indexed 200,000 rows under [its pause](old-key-unreachable-after-upgrade.md), and the old binary was started with `--rollback`:

| The new server | The old binary | The running old server, 15 s later |
|---|---|---|
| Got SIGTERM | Starts | Answers |
| Keeps running | Exits with "the catalog has format version 3". After the upgrade, the same command rolls back | Is replaced |
| Got SIGKILL | Exits with that error | Answers `unavailable` |

- **Cause.** The pause is a record that 9c81c87 cannot read, and that release reads the record before it changes it.
- **Attempt.** A build stored the pause in format version 2, with a placeholder as the active Go version and the real one as retired. `--rollback` then ended the pause after SIGKILL.
  But the old server also accepted a TypeScript deploy during the pause. That erased the owner of the pause and kept the placeholder, so the cluster stayed `unavailable` even
  after SIGTERM. An import failed with `invalid_request` instead of waiting, and a plain restart of the old binary was told to pass `--rollback`. The change was dropped.
- **Open.** To recover, start the new binary with the same flags, and let it finish or stop it with SIGTERM. After SIGTERM, the old server answered within 1 s.
- **No fix is possible** for a related case: on the active version, `--rollback` of 9c81c87 returns before it writes anything. It equals a plain restart, so it does not retire the
  interrupted version, whose next start upgrades the cluster.
- **Test.** `TestKnownIssueOldBinaryCannotRollBackAKilledUpgrade`, an expected failure.
- **Since fixed:** The first upgrade [no longer pauses the cluster](../go-deploys.md#the-first-upgrade-from-an-early-release), and the expected failure went with the pause.
