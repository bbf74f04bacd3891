# Proxies with their defaults broke commands and pages

- **Symptom:** HAProxy's health check got 403. Behind nginx, an import got 413.
- **Cause:** Nothing had run behind a real proxy. By default nginx limits bodies to 1 MiB, replaces `Host`, forwards no upgrade, and speaks HTTP/1.0, in which a cut list of jobs looks whole. HAProxy checks with `OPTIONS` and no `Host`.
- **Fix:** A proxy's status maps to an error code, so an import divides a refused batch. A refused admin body is sent again compressed. `run` uses HTTP, the list of jobs has a terminator, and `Sec-Fetch-Site` shows the dashboard's origin.
- **Not built:** Uploading a bundle in parts. They may reach different servers, so storage would have to stage and collect them. A bundle above the proxy's limit after compression fails with the name of the setting.
- **Wrong guess:** Exempting `/healthz` from the `Host` check. It is promised for every endpoint, and a check needs only an absent `Host` to pass.
- **Tests:** proxies.test.ts, `TestCutListOfJobsIsAnError`.
