# `job list` could not finish beside a lost region

- **Found by** an independent test of the runbook for a lost majority.
- **Symptom.** The list stopped at the first job whose transaction also wrote the lost region, so the later jobs could not be saved.
- **Cause.** It waited for locks, and had no equivalent of `export --salvage`.
- **Fix.** `job list --salvage` uses the reader of exports, which finishes the transactions that an available region has committed. It lists the other jobs as `in-doubt`.
- **Test.** `TestSalvageListsTheJobsBesideOneInDoubt`.
