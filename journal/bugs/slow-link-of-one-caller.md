# A server on a slow link kept its clients if they were one caller

- **Found by:** an independent test of the fix for ignored-pings-shed-clients.md.
- **Cause:** Only one unanswered ping of each caller counted. With 20 pings a second, a server needed seven callers to measure the 500 ms from which it sheds.
  Anonymous clients behind one proxy, or the processes of one service, are one caller.
- **Fix:** Every unanswered ping counts again. In addition, they must be from two thirds of the callers, or from as many as two thirds of the pings.
  One caller thus cannot move another's clients, but can be moved itself.
- **Cost:** A caller that is alone on a server can make it avoided by ignoring pings, as in 9c81c87. With a second, small caller, a slow link is detected only once that one has been pinged too.
- **Test:** `TestServerWhoseOnlyCallerAnswersNoPingIsLate`. `TestSocketsOfOneCallerThatIgnorePingsDoNotMakeAServerLate` now has the other caller whom it protects.
