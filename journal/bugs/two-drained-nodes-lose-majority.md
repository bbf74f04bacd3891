# Two nodes of one region could both be drained

**Found by.** An independent test of the operator's tools.

**How it showed.** Both drains succeeded, and stopping both nodes made mutations fail.

**Cause.** A draining node counted toward the majority that the next drain required.

**Fix.** Draining voters do not count. A region that needs one is a problem in `status`.

**Cost.** Two drains that start together both wait until one node is undrained.

**Test.** `TestDrainingNodeIsNoPartOfAMajority`.
