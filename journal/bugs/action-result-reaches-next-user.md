# An action's result reached the next user

- **Found:** An independent test of the client, in 3 of 3 runs. An action of 3 s resolved to one user's data after another had signed in.
- **Cause:** The user was compared before each attempt, but not when the answer arrived. The Go client did the same with every kind of call after `GetToken` had changed the caller.
- **Fix:** A change of the user aborts that user's actions with `outcome_unknown`. After a `setAuth` that names no user, an answer waits for the first token. The Go client compares the caller at each answer.
- **Tests:** "an action's result reaches only its own user" in `cluster.test.ts`, `TestAnswerDoesNotReachAnotherCaller`, `TestActionResultDoesNotReachAnotherCaller`.
