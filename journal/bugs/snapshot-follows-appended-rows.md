# A resumable snapshot never passed a key at which rows were appended

**Found by** an independent test of the core on processes.

**Symptom.** With `--snapshot-rate 4MiB` and inserts of 6 MiB/s at ascending keys, the repair of a region of 72 MiB had sent 325 MiB after 92 s, and was falling behind.

**Cause.** Pieces are read from the sender's current rows, so they included every version committed since the transfer began. The log then brought those again.

**Fix.** A transfer omits the versions above the newest commit that its sender had written at its start. They all follow the index of the recipient's state. The same repair now takes 24 s, and sends 76 MiB.
The model of snapshots has that omission, and is safe in 10.6 million states.

**Rejected.** Fixing the last key of the region at the start: a region holds several indexes, each of which can grow at its end.

**Limit.** Request records are still all sent. They could hold a transfer back only if the replies of one home alone outpaced it.

**Tests.** `TestCopyEndsWhileRowsAreAppendedFasterThanItsRate`, the defect `sender-omits-a-version-of-the-state`, and the breakage `snapshot-omits-last-commit`.
