# The stopped clock of an app's tests moved with each call

- **Found by:** a trial of the TypeScript API by a new user.
- **Symptom:** After about 500 mutations, `isPast` was true and rows expired 1 ms before `now()` said so. A rate limit refused a call exactly one period after the last.
- **Cause:** Those compare with the timestamp, which has to rise with each commit although the time does not.
- **Fix:** The sandbox's store maps each timestamp to the time of the last `advanceTime`, and a run's clock compares with that time. A result that awaits an instant which the timestamps have passed
  is valid for 1,024 more timestamps, and the next advance skips beyond those. So the scheduler and the commit check need no change.
- **Rejected, by argument:** Issuing fewer timestamps only moves the limit to 1,000 commits. Scaling timestamps changes the stored expiries and exceeds 2^53.
- **Cost:** In the sandbox, timestamps run up to 1 ms further ahead with each advance, and a read of an expired value runs the query instead of a patch.
- **Test:** `TestTimeStandsStillThroughManyCalls` and `TestRateLimitAllowsACallExactlyOnePeriodAfterTheLast`.
