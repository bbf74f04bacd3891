package simulation

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// withChangeReader returns run with a reader of the change log beside it.
func withChangeReader(run func(*world)) func(*world) {
	return func(w *world) {
		isReading := true
		w.onAcknowledged = func(timestamp kv.Timestamp) { w.process.Go(func() { w.readAtCommit(timestamp) }) }
		w.process.Go(func() {
			for position := kv.Timestamp(0); isReading; w.sleepBetween(0, choose(w, 0, 50*time.Millisecond, 50*time.Millisecond, 2*time.Second)) {
				position = w.readChanges(position)
			}
		})
		run(w)
		w.waitUntil("the change log has been read", func() bool { return len(w.history.ChangeWindows) > 0 })
		isReading, w.onAcknowledged = false, nil
	}
}

// readAtCommit records a read of a table, or of its latest changes, at the timestamp of a mutation. The rest of its group may still be locked.
func (w *world) readAtCommit(timestamp kv.Timestamp) {
	if w.DrawBool(0.3) {
		store := recordingStore{Store: w.admin, world: w}
		_, _ = store.Read(kv.Stamp{Timestamp: timestamp}, []kv.ReadRange{{Span: application.GetTableSpan(w.Random.IntN(application.TableCount))}}, time.Second)
	} else if w.DrawBool(0.2) {
		w.readChangesBetween(timestamp-1, timestamp)
	}
}

// readChanges records one window of changes above from, and returns the next position, which is 0 to start anew. It holds no versions,
// so sweeps often overtake it.
func (w *world) readChanges(from kv.Timestamp) kv.Timestamp {
	fresh, err := w.admin.GetFreshStamp(time.Second)
	switch {
	case err != nil:
		return from
	case from == 0:
		return fresh.Timestamp
	}
	return w.readChangesBetween(from, fresh.Timestamp)
}

func (w *world) readChangesBetween(from, to kv.Timestamp) kv.Timestamp {
	scan := changelog.NewScan(w.admin, []kv.Span{application.GetTableSpan(0), application.GetTableSpan(1)}, from, to)
	versions, err := scan.ReadSorted(choose(w, 500, 1<<20), 2*time.Second, func() error { return nil })
	switch {
	case errors.Is(err, kv.ErrSnapshotTooOld):
		return 0
	case err != nil:
		return from
	}
	w.history.ChangeWindows = append(w.history.ChangeWindows, history.ChangeWindow{Time: w.Now(), From: from, To: scan.To, Versions: versions})
	return scan.To
}
