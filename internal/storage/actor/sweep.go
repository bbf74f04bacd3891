package actor

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/peer"
)

// sweepStepCount is the number of versions that one step of a sweep deletes, at most once per tick.
const sweepStepCount = 4096

// sweep deletes the versions that no read at or above a region's floor can see, from the spans that region.State has queued.
// Replicas sweep independently, since the log has already told them all to refuse reads below that floor. A replica has a sweep
// while it holds Table.isSweeping.
type sweep struct {
	isReading bool
}

func (a *actor) observeCollect(collect *format.Collect) {
	m, descriptor := &a.maintenance, a.replica.State.Region
	m.needsMeasurement = m.needsMeasurement && collect.Measurement.GetGeneration() != descriptor.Generation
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

func (a *actor) advanceSweep() {
	m, state := &a.maintenance, a.replica.State
	if state == nil {
		return
	}
	span, isPending := state.GetNextSweep()
	switch {
	case m.sweep != nil && m.sweep.isReading:
	case !isPending:
		a.endSweep()
	case m.sweep != nil || a.table.isSweeping.CompareAndSwap(false, true):
		a.startSweepStep(span)
	default:
		a.WakeBy(a.now + maintenanceInterval/4)
	}
}

func (a *actor) startSweepStep(span kv.Span) {
	state, step := a.replica.State, &sweep{isReading: true}
	a.maintenance.sweep = step
	reader, floor, retainedKeys, dataVersion := a.disk.Flush(), state.Floors.GetVersion(), state.GetRetainedKeys(), a.dataVersion.Load()
	var garbage mvcc.Garbage
	a.startTask(func() (err error) {
		garbage, err = mvcc.FindGarbage(reader, span, floor, sweepStepCount, retainedKeys)
		return err
	}, func() {
		a.WakeBy(a.now + peer.TickInterval)
		step.isReading = false
		// Otherwise the floor has risen, or the keys may belong to another replica now. The step is then repeated.
		if a.dataVersion.Load() == dataVersion {
			a.deleteGarbage(garbage)
		}
	})
}

func (a *actor) deleteGarbage(garbage mvcc.Garbage) {
	for _, key := range garbage.EngineKeys {
		a.disk.Delete(key)
	}
	a.table.Metrics.SweptVersionCount.Add(float64(len(garbage.EngineKeys)))
	a.replica.State.AdvanceSweep(garbage.ResumeKey)
	if garbage.ResumeKey != nil {
		return
	}
	a.endSweep() // other regions get their turn
	a.replica.State.DeleteExpiredRequests()
	if a.leader != nil {
		a.leader.collection.needsMeasurement = true
	}
}
