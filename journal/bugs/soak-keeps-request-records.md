# The soak run judged the disk while request records still grew

- **Found by:** not recorded. This entry and the test were added after the fix.
- **Symptom.** The run expects a flat disk after 75 minutes, but its cluster kept each request record for 24 hours.
- **Cause.** The warm-up assumed a retention of an hour, and the run did not set one.
- **Fix.** The run starts its storage nodes with `--request-retention 1h`.
- **Cost.** It does not show the size that the disk reaches with the default. A cluster that is passed to the run needs the flag too.
- **Test.** `TestSoakExpiresRequestRecordsWithinItsWarmup`.
