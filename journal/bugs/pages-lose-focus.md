# Pages lost the focus, and two views of the dashboard misled

**Found by** independent tests of the demo and the dashboard.

| How it showed | Cause | Fix |
|---|---|---|
| The focus was lost after Run, Next and Show more | The button was disabled or removed while it had no effect | It stays, with `aria-disabled` |
| The focus was lost after Claim and Complete | The button left with its row | The list takes the focus. The next button would get a repeated key press |
| The market's map needed a pointer | It had only a click handler | The arrow keys move the truck |
| Data offered an empty page after exactly 50 rows | A full page does not know whether a row follows | `_dashboard:listRows` reads one more row |
| A dead replica looked like a live one | The table of regions ignored the state of nodes | It marks the replicas of silent nodes |

**Tests.** In `dashboard.test.ts`: `Next and Run keep the focus`, `the table browser offers no empty last page`, `without two of three storage nodes, ...`.
In `demo.test.ts`: `the focus stays in its list after Claim and Complete`, `Show more keeps the focus`, `the arrow keys move the truck on the market's map`.
