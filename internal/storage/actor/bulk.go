package actor

import (
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/format"
)

const (
	// A region runs on Environment.BulkPool for bulkDuration after a write of minBulkKeyCount keys. That outlasts maxWriteDelay.
	minBulkKeyCount = 48
	bulkDuration    = time.Second
)

// isBulkWrite reports whether command is an ingestion or a large write without a client's request, as those of imports and index builds are.
func isBulkWrite(command *format.Command) bool {
	prepare := command.GetPrepare()
	if len(prepare.GetWrites()) < minBulkKeyCount || len(prepare.Records) > 0 {
		return command.GetIngest() != nil
	}
	keyCount := 0
	for range kv.PackedPairs(prepare.Writes).All() {
		keyCount++
	}
	return keyCount >= minBulkKeyCount
}

// chooseReadQueue returns where a read of the disk waits for a worker.
func (a *actor) chooseReadQueue(isBulk bool, flow *batch.Flow) (*batch.Pool, batch.Route) {
	if isBulk {
		return a.table.BulkPool, batch.Route{Class: batch.Background}
	}
	return a.table.ReadPool, batch.Route{Class: batch.Continuation, Cause: flow}
}

func (a *actor) enterBulkPool() {
	if a.bulkUntil == 0 {
		a.mailbox.SetPool(a.table.BulkPool)
	}
	a.bulkUntil = a.now + bulkDuration
}

func (a *actor) leaveBulkPoolIfDue() {
	if a.bulkUntil != 0 && a.now >= a.bulkUntil {
		a.bulkUntil = 0
		a.mailbox.SetPool(a.table.Pool)
	}
}
