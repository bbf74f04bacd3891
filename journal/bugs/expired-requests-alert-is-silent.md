# The alert for expired requests missed ids over a day old

**Found by** an independent test of the runbooks, with a real Prometheus: 50 mutations got `request_expired`, and `ReadsetRequestsExpired` stayed silent.

**Cause.** The gateway refuses such an id itself, and the rule read a counter of the executor.

**Fix.** The rule reads the gateway's counter, which has both kinds of refusal.

**Cost.** None.

**Test.** "the first expired request of a process" in deploy/prometheus/alerts_test.yml.

The same test saw that `ReadsetSubscriptionsStale` needs a stream of new notices, and so does not fire for one lasting stall. `ReadsetFrontierStalled` fired in each of those runs.
The rule is unchanged, since one burst also follows every short outage, and the runbook now says which alert covers which case.
