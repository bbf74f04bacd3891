package actor

import "github.com/readset/readset/internal/cluster/wire"

// The prepares and reservations in the mailboxes of a store have not reached txn.Memory yet. While a region waits for its disk, its
// mailbox gets every attempt of every server, so their bytes have a limit of their own. Further messages are dropped, like those beyond
// maxMailboxLength.
const (
	// backlogFactor relates that limit to Tuning.MaxTransactionMemoryBytes. A refusal is better than a loss, so the backlog holds a burst.
	backlogFactor = 4
	// Messages of up to maxSmallMessageBytes have twice the limit, so that larger messages cannot exclude them.
	maxSmallMessageBytes = 16 << 10
)

func (a *actor) postRequest(to wire.Requester, message *wire.Message) {
	t, request := a.table, event{to: to, message: message}
	if message.GetPrepare() != nil || message.GetReserve() != nil {
		request.byteCount = message.SizeVT()
		limitBytes := backlogFactor * t.Tuning.MaxTransactionMemoryBytes
		if request.byteCount <= maxSmallMessageBytes {
			limitBytes *= 2
		}
		if t.backlogByteCount.Load() >= int64(limitBytes) {
			return
		}
		t.backlogByteCount.Add(int64(request.byteCount))
	}
	isAdded := a.mailbox.PostUnlessFull(request, maxMailboxLength)
	if !isAdded {
		t.backlogByteCount.Add(int64(-request.byteCount))
	}
}

// releaseBacklog follows the handling of events.
func (t *Table) releaseBacklog(events []event) {
	byteCount := 0
	for index := range events {
		byteCount += events[index].byteCount
	}
	if byteCount > 0 {
		t.backlogByteCount.Add(int64(-byteCount))
	}
}
