# A dial error outlasted the next delivery

**Found by** the project's CI, where `TestSendRedialsARestartedNode` failed once on busy cores.

**Symptom.** A restarted node had received a message while its sender still reported "connection refused" for it.

**Cause.** The handshake started the connection's writer, and only then was the last dial error removed.

**Fix.** The writer starts afterwards. It has no cost.

**Test.** `TestNoFrameIsWrittenBeforeTheDialErrorIsRemoved` blocks the removal, and failed in 20 of 20 runs without the fix. `TestSendRedialsARestartedNode` is unchanged.
