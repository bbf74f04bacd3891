# A full storage blocked a mutation that had waited a day (partly open)

- **Found:** A review of the known issue of a storage that takes no write.
- **How it showed:** A mutation of 100 kB waited for two days in a storage that its queue had filled. It was never sent, and later calls were rejected.
- **Cause:** Its initial request id had expired, and a new one was stored by rewriting the whole record. The reserve has 8 KiB.
- **Fix:** The new id goes into a marker of about 100 bytes, which 7038974d reads too. The marker is removed when the id is withdrawn.
- **Tests:** `storage.test.ts`, "a mutation above the size of the reserve", and a scenario of `queue-simulation.test.ts` whose storage takes only markers. Without its rate limit, 500 seeds pass.
  With it, 4 of 1,500 fail the check for losses. In the three that were traced, a call that had not waited was rightly refused with `rate_limited`, and its page crashed, or its storage failed, before it reported that.

## Still open: a storage that takes no write at all

The client that restores a record must learn whether an id was sent, and which. The servers forget an id after a day, so only the storage can say that, and a storage without writes changes only by removals.

| Option | Why not |
|---|---|
| Remove the record, and send the mutation from memory | A crash loses it |
| Remove the "unused" marker, and send an id that is derived from the day | After a crash, the next client cannot tell an id that was never sent from one that committed days ago. It must drop the mutation or risk a second run. [An earlier design](replaced-derived-id-runs-twice.md) of this kind ran one twice |
| Let the server store the new id, under a hash of the record's key | It must outlive the device's next time offline, which has no bound, so a server could never remove it. Not built |
| Store a dozen more markers, whose removal encodes the hour of a new id | It works once, costs every offline mutation those writes, and does nothing for the records that exist. A crash between two removals leaves bits that cannot be set again. Not built |

A record of a release without markers offers only its own removal, so for it no rule both sends the mutation and survives a crash. The queue waits instead, and nothing is lost.
