# A paginated list stayed failed after a deploy was rolled back

- **Found by:** an independent test of the clients.
- **Symptom:** A deploy added an argument to the query, and the next one removed it. A list of one page recovered, and a list of two did not.
- **Cause:** At `invalid_arguments` the paginator starts again with a new subscription. The server keeps only a resumed one open while the
  deployed code refuses it. `loadMore` and `setAuth` during such a deploy had the same effect.
- **Fix:** Each group that replaces another is subscribed with `resume.timestamp`, as the protocol describes.
- **Cost:** In overload, `loadMore` waits with other resumed subscriptions, instead of being refused and repeated.
- **Test:** pagination-simulation.test.ts, "deploys that are rolled back". The case was also repeated on a cluster, before and after.
