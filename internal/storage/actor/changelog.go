package actor

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/history"
	"github.com/readset/readset/internal/storage/mvcc"
)

// A read of changes (kv.ReadRange.ChangesAfter) waits for locks and for a confirmation like any read, and the leader keeps no state
// for it. A reader that keeps up is answered from the recent commits in memory, and any other from the stored versions.
const (
	// maxCopiedCommitCount bounds the time that the actor spends on one read.
	maxCopiedCommitCount = 1 << 13
	// maxRecentChangeBytes bounds an answer from memory, which has no pages.
	maxRecentChangeBytes = 4 << 20
)

// changeRead is what a read of changes needs of the actor's state. It is zero for any other read.
type changeRead struct {
	recent           *history.History // nil unless it has all the commits asked for
	maxRequestMillis uint64
}

// prepareChangeRead returns the state for the changes in (from, to].
func (l *leader) prepareChangeRead(from, to kv.Timestamp) (prepared changeRead) {
	if from == to {
		return prepared
	}
	if recent := l.state.History; recent.IsComplete(from) && recent.CountAbove(from) <= maxCopiedCommitCount {
		prepared.recent = recent.CloneAbove(from)
	}
	prepared.maxRequestMillis = max(l.state.Applied.MaxRequestMillis, l.transactions.GetMaxRequestMillis(to))
	return prepared
}

// readAll is mvcc.ReadAll, and may run on any task.
func (c changeRead) readAll(reader engine.Reader, timestamp kv.Timestamp, ranges []kv.ReadRange, maxBytes int) (results []kv.ReadResult, err error) {
	if c.recent != nil {
		results = c.recent.ReadChanges(timestamp, ranges, maxRecentChangeBytes)
	}
	if len(results) == 0 {
		results, err = mvcc.ReadAll(reader, timestamp, ranges, maxBytes)
	}
	for index := range results {
		results[index].MaxRequestMillis = c.maxRequestMillis
	}
	return results, err
}
