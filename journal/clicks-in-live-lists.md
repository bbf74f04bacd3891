# Clicks in live lists

## The problem

A double-click on the demo's board claimed two loads: the first click removed a row, and the second hit the next one.
That is one case of a general fault. In a live list, the row under the pointer can change between the user's decision
and the click, and another user's commit does that as well as one's own.

Under the demo's traffic, the first depot's board changed 38 times in 30 s, and each of its 25 positions held a new load
0.8 times a second on average. A script in Chromium moved the mouse to a button over 500 ms, noted its load, waited 300 ms,
and looked at what a click would hit. It tried each position twice, in one run per page.

| Page | The chosen load | Another load | Nothing |
|---|---|---|---|
| Ignores a click within 500 ms of the previous one | 45 | 5 | 0 |
| Blocks moved buttons, and freezes rows under a moving pointer | 49 | 0 | 1, whose load had left the board |

A first run tried only the top eight positions, and both pages scored 30 of 30: a change moves only the rows below it.

## Options

- **Ignore a click within 500 ms of the previous one.** The first fix. It covers only moves that the user caused, and
  silently drops a quick click on a row that has not moved.
- **Block a button for 500 ms after it moves.** One `animate` call fades it in with `pointer-events: none`, so the block is
  visible, works for touch, and leaves the keyboard alone, whose focus moves with the row. Alone, at 0.8 moves a second, it
  would refuse an estimated third of the demo's clicks.
- **Freeze the rows while the pointer moves over them.** A load that leaves is struck through at once; new loads and the
  new order wait until the pointer has rested or left for 1.5 s. It does nothing for a tap.
- **Give each load a fixed position.** Not built: the board would no longer show the query's order.
- **Confirm each claim in a dialog.** Not built: it doubles the clicks of the page's main action.

## Decision

Both pages block moved buttons, and ignore a click whose click count is above one, since a system's double-click interval
can exceed 500 ms. Only the demo freezes rows. The starter's board is quiet, and people copy its code.

The starter also rebuilt every row at each update, which lost the keyboard focus and any click whose press and release
were on either side of an update. It now updates rows in place.

The tests set the animations' playback rate to zero before they move a row, so they do not depend on the machine's speed.
