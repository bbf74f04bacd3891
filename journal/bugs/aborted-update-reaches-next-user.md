# An aborted mutation's optimistic update reached the next user

- **Found:** An independent fuzz test of the TypeScript client. After an abort and a `setAuth`, the next user's first result had the previous user's row, for as long as the storage needed to remove the record.
- **Cause:** A change of user ended an update only by ending its mutation. An aborted or refused mutation ends after its removal from the storage, and the update of a committed one outlasts it.
- **Fix:** Each update has its user, and those of other users are removed once the next is known.
- **Cost:** None.
- **Test:** `user.test.ts`, "the optimistic update of an aborted mutation".
