# A paginated list showed duplicates after its order flipped

- **Found by:** an independent test of the clients.
- **Symptom:** A list of three pages became `[9,8,7,6,5,4,3,2,3,2]`.
- **Cause:** A cursor held only a key, so a scan in the opposite direction accepted it.
- **Fix:** A cursor ends with its direction. One of the other direction, or an `endCursor` before `cursor`, is
  `invalid_arguments`, at which the client restarts from the first page. A cursor without a direction is accepted, since jobs of
  earlier releases may hold one.
- **Cost:** During a rolling upgrade, an old server refuses the cursors of a new one.
- **Test:** `TestCursorsInAnotherOrderAreRefused`.
