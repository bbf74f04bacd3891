# The market and the dashboard reported outcomes that had not happened

- **Found:** An independent test of the pages in Chromium.

| Effect | Cause | Fix |
|---|---|---|
| The loser of a claim on the market read "You claimed", in 7 of 7 races | It tested the reply, and not its `value` | The market uses the dispatch board's messages |
| A queued claim of the market got no message after a reload, and a wrong one on the dispatch board. A message could be off the screen | The pages share one queue, but each knew only its own calls | Both describe the calls of both, at a fixed position |
| The dashboard gave up on an action after 15 s | It had a mutation's timeout | An action has none |
| "Run it again, it commits at most once" committed twice after a sign-out, with the keys in another order, or on another server | The request id was removed, was looked up by the text, or was in another origin's storage | It survives a sign-out, is looked up by value, and is shown, so that it can be entered elsewhere |
| One card said "did not commit" and "may have committed" | Every retryable error counted as unknown | The advice names an earlier attempt as such |
| After the first version of that fix, a second click committed twice (found by an independent review) | The page dropped the id if the first click was refused, but Chromium had repeated the request unseen after a lost reply | Only a reply that every attempt gets removes the id |

The docs and the starter read `value` correctly.

- **Tests:** `demo.test.ts`, `dashboard.test.ts`.
