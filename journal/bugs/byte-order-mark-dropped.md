# On Node.js 22 and later, a result could lose a U+FEFF, and later deltas corrupted it

**Found by** an independent test of the clients, which saw `truck-1112222rth` for `truck-2222-north`, not stale.

**Cause.** The last part of a large message is a text message, and could start with U+FEFF. The WebSocket of Node.js removes that, and every later delta then applied 3 bytes off.

**Fix.** The server sends such a part as binary too, and only the final newline as text. Deployed clients need no change.

**Cost.** One more frame in that case.

**Test.** `TestLastPartDoesNotStartWithAByteOrderMark`.
