# Canceled uploads of the Go client starved its other calls

- **Found by:** following an independent test of the clients on slow links.
- **Symptom:** One goroutine repeated an upload whose timeout was shorter than its transfer. The delay of all other calls, and the client's memory, grew without bound.
- **Cause:** A line stayed in the write queue after its call had ended.
- **Fix:** Such a line is dropped when its turn comes.
- **Cost:** None. A call still waits for the arguments of earlier ones that are pending, since a WebSocket cannot interleave messages.
- **Test:** `TestAbandonedUploadsDoNotDelayLaterCalls`.
