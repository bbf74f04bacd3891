# A paginated list showed its old rows under a later label

- **Found by:** an independent test of the clients, and again by the simulation below.
- **Symptom:** After `loadMore`, `results` had the rows of label 5 with `timestamp` 12.
- **Cause:** The paginator keeps the old pages until the new group is ready, and its timestamp never decreases. If the new group showed an
  error at its own label, and then waited for the reply to a mutation, the old pages came back under the error's label.
- **Fix:** The old pages are shown only at their own label. Otherwise the list is `LoadingFirstPage`.
- **Cost:** None.
- **Test:** pagination-simulation.test.ts, "failures of the query". It compares every state with a model; 2,000 seeds of each scenario pass.
