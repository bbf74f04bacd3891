# A Go server that is delayed before its first write replaces a later build of 9c81c87

- **Found by** a developer, while looking for variants of [a related bug](rollback-replaces-later-old-deploy.md). With separate processes, it showed in one run with `--rollback` and one without.
- **Symptom.** Version 2 was paused before its first reply from storage. Version 3 of 9c81c87 became current. Version 2 resumed and replaced it.
- **Cause.** That release stores no start, so its deploy is ordered just after the latest stored one, and version 2 had stored none.
- **Attempt.** A build ordered such a deploy by the ID of the active release, which is a timestamp. With separate processes, it refused version 2.
  But a TypeScript deploy also advances that ID. With one in place of version 3, version 2 was refused, also after a restart, although no later Go version existed. The change was dropped.
- **Second attempt.** A server ordered each such version after its own start if the first record that it read lacked that version. That refused version 2 in the test below.
  But a server that was delayed before its first stamp, as in the symptom, reads version 3 in its first record, and still replaced it. The change was dropped.
- **Open.** `TestKnownIssueDelayedFirstWriteReplacesALaterOldVersion` shows it.
- **Since fixed:** [Only a deploy changes the Go version](../go-deploys.md), so a start activates nothing. The order of starts and the tests of that order are gone.
