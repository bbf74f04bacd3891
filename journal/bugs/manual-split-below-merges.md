# A manual split below cluster version 10 was merged away later

- **Found:** An independent test of the core. Five regions became two after the version had risen.
- **Cause:** A replica of d8c76a2 would not record that a split is manual, so no replica does.
- **Fix:** `region split` refuses below version 10, as `region merge` does.
- **Rejected:** Keeping every older boundary would keep thousands of automatic ones.
- **Cost:** No manual split during an upgrade from d8c76a2. Regions still split by size and load.
- **Test:** `TestManualSplitIsKeptOrRefused`.
