# One caller's sockets could make a server shed all other clients

**Found by** a reading of the gateway.

**Cause.** A server counts as late if two thirds of its pings are unanswered. A caller with twice as many sockets as all others had only to ignore them. The server then moved its other clients, and was avoided.

**Fix.** Only the newest unanswered ping of each caller counts.

**Cost.** Anonymous clients behind one proxy are one caller, so a slow link to that proxy no longer moved them: see slow-link-of-one-caller.md. A caller with many sockets can hide a slow link, as it could by answering.

**Test.** `TestSocketsOfOneCallerThatIgnorePingsDoNotMakeAServerLate`. The sockets of `TestServerWhosePingsGoUnansweredIsLate` now have a user each.
