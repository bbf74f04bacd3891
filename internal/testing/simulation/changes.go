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
		w.process.Go(func() {
			for position := kv.Timestamp(0); isReading; w.sleepBetween(0, choose(w, 0, 50*time.Millisecond, 50*time.Millisecond, 2*time.Second)) {
				position = w.readChanges(position)
			}
		})
		run(w)
		w.waitUntil("the change log has been read", func() bool { return len(w.history.ChangeWindows) > 0 })
		isReading = false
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
	scan := changelog.NewScan(w.admin, []kv.Span{application.GetTableSpan(0), application.GetTableSpan(1)}, from, fresh.Timestamp)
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
