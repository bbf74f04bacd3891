# Pages of the manual contradicted each other, and two bounds were missing

- **Found:** A review that listed every promise of the manual.
- **Cause:** Features changed one page and not the others that state the same fact: on clocks, retries of actions, `outcome_unknown`, re-runs at a deploy, upgrades, and the bound of a hot write. The bounds of a resume, of unaffected queries and of a claim on idle cores were deleted when runs missed them.
- **Fix:** Each statement now agrees with the code. The bounds are back, and the runs that miss them are marked.
- **Test:** None: the change is to text only.
