# `loadMore` took its cursor from an optimistic update

- **Found by:** the simulation of paginated lists.
- **Symptom:** After an update that returned a page with `continueCursor: ""`, `loadMore` added the first rows again. They stayed after the reply.
- **Cause:** The cursor came from the shown value.
- **Fix:** It comes from the server's value.
- **Cost:** None.
- **Test:** pagination-simulation.test.ts, the even seeds.
