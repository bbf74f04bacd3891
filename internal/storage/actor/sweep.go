package actor

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/peer"
)

// sweepStepCount is the number of versions that one step of a sweep deletes, at most once per tick.
const sweepStepCount = 4096

// sweep deletes the versions that no read at or above a region's floor can see. Replicas sweep
// independently, since the log has already told them all to refuse reads below that floor.
type sweep struct {
	resumeKey             []byte
	hasStarted, isReading bool
}

func (a *actor) observeCollect(collect *format.Collect) {
	m, descriptor := &a.maintenance, a.replica.State.Region
	m.needsMeasurement = m.needsMeasurement && collect.Measurement.GetGeneration() != descriptor.Generation
	if collect.Sweep {
		a.dataVersion.Add(1)
	}
	if collect.Sweep && m.sweep == nil {
		m.sweep = &sweep{resumeKey: descriptor.Start}
		a.WakeBy(a.now)
	}
}

func (a *actor) endSweep() {
	if s := a.maintenance.sweep; s != nil && s.hasStarted {
		a.table.isSweeping.Store(false)
	}
	a.maintenance.sweep = nil
}

func (a *actor) advanceSweep() {
	t, s, state := a.table, a.maintenance.sweep, a.replica.State
	if s == nil || s.isReading {
		return
	}
	if s.hasStarted = s.hasStarted || t.isSweeping.CompareAndSwap(false, true); !s.hasStarted {
		a.WakeBy(a.now + maintenanceInterval/4)
		return
	}
	if !state.Region.GetSpan().Contains(s.resumeKey) {
		a.endSweep()
		if state.DeleteExpiredRequests(); a.leader != nil {
			a.leader.collection.needsMeasurement = true
		}
		return
	}
	s.isReading = true
	reader, span, floor, generation := a.disk.Flush(), kv.Span{Start: s.resumeKey, End: state.Region.End}, state.Floors.GetVersion(), state.Region.Generation
	retainedKeys := state.GetRetainedKeys()
	t.Tasks.Go(func() {
		garbage, err := mvcc.FindGarbage(reader, span, floor, sweepStepCount, retainedKeys)
		if err != nil {
			t.Fail(err)
			return
		}
		a.Post(func() {
			a.WakeBy(a.now + peer.TickInterval)
			if s.isReading = false; a.maintenance.sweep != s || state.Region.Generation != generation {
				return // the keys may belong to another replica now; the step is repeated
			}
			for _, key := range garbage.EngineKeys {
				a.disk.Delete(key)
			}
			s.resumeKey = garbage.ResumeKey
			t.Metrics.SweptVersionCount.Add(float64(len(garbage.EngineKeys)))
		}, true)
	})
}
