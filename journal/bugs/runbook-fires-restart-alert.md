# Replacing the certificate authority fired a critical alert

- **Found by:** an independent trial of the runbooks.
- **Symptom:** The runbook's three rolling restarts fired `ReadsetProcessRestarting`.
- **Cause:** The alert fired from the third restart in 30 minutes.
- **Fix:** It fires from the fourth. A process does not know how its predecessor ended, so no metric tells a crash from a restart.
- **Cost:** A crash loop is reported one restart later.
- **Test:** `deploy/prometheus/alerts_test.yml`.
