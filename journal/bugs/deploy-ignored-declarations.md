# A deploy ignored a router or recurring jobs that were not exported

- **Found by:** a trial of the TypeScript API by a new user.
- **Symptom:** With `export const http = httpRouter()`, or a list of jobs without an export, the deploy succeeded, the route answered 404 and the job
  never ran.
- **Cause:** The server looked only at exports.
- **Fix:** `httpRouter` and `cronJobs` record their lists, and a bundle fails to load unless some module exports each element. The library is part of
  a bundle, so a stored bundle of an earlier release records nothing and still loads.
- **Test:** `TestRouteOrRecurringJobThatIsNotExportedFailsTheDeploy`.
