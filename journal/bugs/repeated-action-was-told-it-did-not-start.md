# A repeated request was told "the action did not start" after the action had run

- **Found by:** an independent review of actions.
- **Cause:** Without storage, a server cannot read the record of the request id, so it knows only what this request did. Four messages claimed more.
- **Fix:** They say "this request did not start the action".
- **Cost:** A retryable error says nothing of an earlier request with the same id, so a caller must keep the id for its retry.
- **Test:** `TestNestedActionStartsDuringADrain` checks the wording of a refusal.
