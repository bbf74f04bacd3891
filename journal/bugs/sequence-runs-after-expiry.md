# Queued mutations started after their token had expired

**Found by** a review of the [fix for uploads](token-expires-in-upload.md) against the promise that a socket closes at its token's expiry.

**Symptom.** While a message was still arriving, the mutations that waited in a sequence kept starting under the expired token. A trickle of bytes also kept the socket, and so a part of
its caller's quotas, without limit.

**Cause.** Only the closing of the connection had ended a sequence. Updates and new calls were already stopped.

**Fix.** No queued mutation starts while the connection's token has expired: the first gets `unavailable`, and the rest `sequence_aborted`. The socket closes an hour after the expiry at the latest.
A call that started before the expiry is still answered, within its 10 s, as over HTTP.

**Cost.** The client sends those mutations again. An upload that outlasts its token by an hour fails.

**Tests.** `TestQueuedMutationDoesNotStartAfterItsTokenHasExpiredInAnUpload`, `TestUploadKeepsAnExpiredConnectionOpenForALimitedTime`.
