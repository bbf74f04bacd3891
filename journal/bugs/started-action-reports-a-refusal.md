# An action that had run was reported as not started

- **Found by** independent tests of browsers and of actions, and a review of the design.
- **Symptom.** A browser repeated a request whose action had run, and got `rate_limited`, or after a deploy `not_found`. An action that had charged a service ended with
  the `invalid_arguments` of its callee.
- **Cause.** A server refused a request before it looked at the id, and passed on every code of a callee that is not retryable.
- **Fix.** A final refusal commits the request record, as a start does, and the charge of the rate limit is in that transaction. A refusal for capacity looks the id up.
  A started action ends with one of four codes. A nonce in the record lets a request start after an unknown outcome of its own commit.
- **Rejected.** A lookup alone lets a delayed copy of the request start after the refusal.
- **Remaining.** A server cannot look up the id without storage or a valid token. The TypeScript client, whose requests a browser may repeat, reports `outcome_unknown`
  if such an answer is its last.
- **Cost.** A commit for each final refusal of a request with an id, and one commit less for a start under a rate limit. A refused id stays refused.
- **Test.** `TestRepeatedRequestIsChargedOnceAndIsNotRateLimited`, `TestDeployChangesNoAnswerOfARequestID` and `TestStartedActionDoesNotEndWithTheRefusalOfItsCallee`.
