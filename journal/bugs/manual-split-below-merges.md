# A manual split below cluster version 10 is merged away later (open)

- **Found:** An independent test of the core. Five regions became two after the version had risen.
- **Cause:** A replica of d8c76a2 would not record that a split is manual, so no replica does.
- **Open:** Refusing the split would remove a tool during an upgrade, and keeping every older boundary would keep thousands of automatic ones. No fix was tried.
- **Test:** `TestKnownIssueManualSplitBelowTheVersionOfMergesIsNotKept`.
