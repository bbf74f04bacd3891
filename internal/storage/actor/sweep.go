package actor

import (
	"cmp"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/region"
)

// sweep deletes the versions that no read at or above a region's floor can see, from the spans that region.State has queued.
// Replicas sweep independently, since the log has already told them all to refuse reads below that floor. A replica has a sweep
// while it holds Table.isSweeping.
type sweep struct {
	isReading bool
}

func (a *actor) observeCollect(collect *format.Collect) {
	a.checkpoint.keepsLog = a.checkpoint.keepsLog || a.hasRetainedLog()
	if collect.Sweep {
		a.dataVersion.Add(1)
		a.WakeBy(a.now)
	}
}

func (a *actor) endSweep() {
	if a.maintenance.sweep != nil {
		a.table.isSweeping.Store(false)
	}
	a.maintenance.sweep = nil
}

// ownsRows reports whether the replica's rows follow its own log. The rows of a frozen region may belong to its target already. And a
// piece of a snapshot may end between a tombstone and the versions that it hides, which the next piece brings.
func (a *actor) ownsRows() bool {
	return a.replica.State.Freeze == nil && a.transfers.partial.IsEmpty()
}

func (a *actor) advanceSweep() {
	m, state := &a.maintenance, a.replica.State
	if state == nil {
		return
	}
	span, isPending := state.GetNextSweep()
	switch {
	case m.sweep != nil && m.sweep.isReading:
	case !isPending || !a.ownsRows():
		a.endSweep()
	case m.sweep != nil || a.table.isSweeping.CompareAndSwap(false, true):
		m.sweep = cmp.Or(m.sweep, &sweep{})
		a.startSweepStep(m.sweep, span)
	default:
		a.WakeBy(a.now + maintenanceInterval/4)
	}
}

// garbage is what one step of a sweep deletes.
type garbage struct {
	mvcc.Garbage
	requestKeys  [][]byte
	requestSpans []kv.Span
	laterKeys    [][]byte // see mvcc.Garbage.Delete
}

func findGarbage(reader engine.Reader, span kv.Span, floors *format.Floors, maxCount int, retainedKeys map[string]bool) (found garbage, err error) {
	if found.Garbage, err = mvcc.FindGarbage(reader, span, floors.GetVersion(), maxCount, retainedKeys); err != nil {
		return found, err
	}
	if found.ResumeKey != nil {
		span.End = found.ResumeKey
	}
	expired, err := region.FindExpiredRequests(reader, span, floors.GetRequestMillis(), maxCount)
	if expired.ResumeKey != nil {
		found.ResumeKey = expired.ResumeKey
	}
	found.requestKeys, found.requestSpans = expired.Keys, expired.Spans
	return found, err
}

func (a *actor) startSweepStep(s *sweep, span kv.Span) {
	state := a.replica.State
	reader, floors, retainedKeys, dataVersion := a.disk.Flush(), state.Floors, state.GetRetainedKeys(), a.dataVersion.Load()
	var found garbage
	s.isReading = true
	state.WatchWrites()
	a.StartTask(func() (err error) {
		found, err = findGarbage(reader, span, floors, a.table.Tuning.SweepStepCount, retainedKeys)
		return err
	}, func() {
		a.WakeBy(a.now + peer.TickInterval)
		s.isReading, found.laterKeys = false, state.TakeWatchedWrites()
		// Otherwise the floor has risen, or the keys may belong to another replica now. The step is then repeated.
		if a.dataVersion.Load() == dataVersion && a.ownsRows() {
			a.deleteGarbage(found)
		}
	})
}

func (a *actor) deleteGarbage(found garbage) {
	found.Delete(a.disk, a.table.Tuning.MinRangeDeletionCount, found.laterKeys)
	for _, key := range found.requestKeys {
		a.disk.Delete(key)
	}
	for _, expired := range found.requestSpans {
		a.disk.DeleteRange(expired.Start, expired.End)
	}
	a.table.Metrics.SweptVersionCount.Add(float64(len(found.EngineKeys)))
	a.replica.State.AdvanceSweep(found.ResumeKey)
	if found.ResumeKey != nil {
		return
	}
	a.endSweep() // other regions get their turn
	if a.leader != nil {
		a.markActive() // a measurement is due
	}
}
