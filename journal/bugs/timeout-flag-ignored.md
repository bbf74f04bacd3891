# `region split --table` ignored `--timeout`

**Found by.** An independent test of the operator's tools.

**How it showed.** With `--timeout 2s` and the catalog unavailable, it took 10.1 s.

**Cause.** The read of the schema had its own constant. Other commands applied the flag to each step.

**Fix.** The steps of the `region`, `node` and `cluster init` commands share one deadline. The same command took 2.0 s.

**Cost.** None.

**Test.** `TestTimeoutBoundsTheReadOfTheSchema`.
