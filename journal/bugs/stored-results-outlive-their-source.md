# Stored results were outdated, lost, or kept after a sign-out

- **Found:** Independent tests of `persistQueries`, each in 3 of 3 runs.

| Effect | Cause | Fix |
|---|---|---|
| `setAuth(undefined)` on a client that started anonymous kept the last user's results | A sign-out looked like an anonymous start | Only the constructor keeps other users' results |
| After `loadMore`, the stored first page stayed as it was, also after access was revoked | Results and errors went to the key of the larger group | Every group of a list stores its first page under the list's first call |
| A subscription that reopened within a second showed the result before the last | The write was still delayed | A read first queues that write |
| Two tabs removed each other's result | Each removed all keys but its own | Each removes only lower labels, and the entries that it found at its start |
| A list whose stored label was from a replaced cluster never loaded | It waited for that label | A restored label is no lower bound once a server has answered |

The keys are those of 7038974d.

- **Tests:** `persistence.test.ts`, `release-queues.test.ts`.
