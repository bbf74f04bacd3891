package actor

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/system"
)

// A replica of the target takes over the keys of the local source in two steps. takeSource stops the source, whose state stays in the
// engine. deleteSource removes that state along with the target's checkpoint of the merge, or after its snapshot. So a crash at any
// point leaves the source for as long as the target may apply the merge.

// absorbedReplicaID is in the tombstone of an absorbed region, which so refuses every replica.
const absorbedReplicaID = math.MaxUint64

// stoppedReplica is a frozen replica that has left its actor.
type stoppedReplica struct {
	*region.State
	log *raftlog.Log
}

var errInterrupted = errors.New("the node is stopping")

// takeSource sets a.source, and reports false unless the region is frozen for an attempt that isCommitted accepts. It blocks until
// the source's actor has run, which waits only for regions further right.
func (a *actor) takeSource(regionID uint64, isCommitted func(source *region.State) bool) bool {
	if a.source != nil {
		return a.source.Region.Id == regionID && isCommitted(a.source.State)
	}
	var source *stoppedReplica
	other, done := a.table.getActor(regionID), a.table.Host.NewSignal()
	other.Post(func() {
		if state := other.getState(); state != nil && state.Freeze != nil && isCommitted(state) {
			source = other.detachReplica()
		}
		done.Notify()
	}, true)
	a.mailbox.RunBlocking(func() {
		for !done.Wait(peer.TickInterval) {
			if a.table.isClosed.Load() {
				disk.Check(errInterrupted)
			}
		}
	})
	a.source, a.now = source, a.table.Host.Now()
	return source != nil
}

// detachReplica stops a frozen replica for the rest of the store's run. Its checkpoint replaces the periodic checkpoints that it will miss.
func (a *actor) detachReplica() *stoppedReplica {
	r := a.replica
	a.stopReplica()
	a.writeCheckpoint()
	a.disk.Flush()
	r.Close()
	a.replica, a.destroyedID, a.isStatusChanged = nil, absorbedReplicaID, true
	a.retireIfAbsorbed()
	return &stoppedReplica{r.State, r.Log}
}

func (a *actor) absorbSource(merge *format.Merge) {
	attempt := merge.Attempt
	if !a.takeSource(attempt.SourceId, func(source *region.State) bool { return source.IsFrozenFor(attempt) }) {
		disk.Check(fmt.Errorf("corrupt store: region %d absorbs region %d, whose local replica has lost the freeze that it acknowledged", a.regionID, attempt.SourceId))
	}
	a.replica.State.Absorb(a.source.State, merge)
	if a.leader != nil {
		a.leader.observeMerge()
	}
}

// finishMerge follows the checkpoint of an entry that has absorbed the source, in the same batch.
func (a *actor) finishMerge() {
	sourceID := a.source.Region.Id
	a.observeSpanChange()
	a.deleteSource(a.source.Region.End)
	a.disk.Flush()
	a.table.setSpan(a.regionID, a.replica.State.Region)
	a.table.setSpan(sourceID, nil)
	a.registerAbsorbedIDs()
	a.isStatusChanged = true
	if a.leader != nil {
		a.table.Metrics.MergeCount.Inc()
		a.table.Logger.Info("region merged", "region", a.regionID, "absorbed_region", sourceID)
	}
}

// deleteSource adds to the batch the deletion of a.source, with its rows from firstKey on.
func (a *actor) deleteSource(firstKey []byte) {
	descriptor := a.source.Region
	if rows := descriptor.GetSpan().Intersect(kv.Span{Start: firstKey, End: descriptor.End}); !rows.IsEmpty() {
		a.deleteRegionData(&wire.Region{Id: descriptor.Id, Start: rows.Start, End: rows.End})
	}
	a.source.DeleteCheckpoint(a.disk)
	a.source.log.DeleteEntries(a.disk)
	a.disk.Put(keys.GetLogState(descriptor.Id), &format.LogState{ReplicaId: absorbedReplicaID, IsDestroyed: true})
	a.source = nil
}

// isSkippedBy reports whether a replica of the target with a later descriptor can no longer apply the merge of a frozen source.
func isSkippedBy(source *region.State, target *wire.Region) bool {
	return source.Freeze.Attempt.TargetId == target.Id && source.Freeze.Attempt.TargetGeneration < target.Generation
}

// takeSourceOfSnapshot reports whether a region that overlaps a snapshot is the source of a merge that the replica has missed.
func (a *actor) takeSourceOfSnapshot(overlappingID uint64, snapshot *wire.Region) bool {
	own := a.replica.GetRegion()
	return own != nil && overlappingID != a.regionID && bytes.Compare(own.End, snapshot.End) < 0 && a.takeSource(overlappingID, func(source *region.State) bool {
		return isSkippedBy(source, snapshot) && bytes.Equal(source.Region.Start, own.End) && snapshot.Generation > source.Region.Generation
	})
}

// deleteSkippedSource follows the installation of a snapshot. The target may have split again, and then needs only some rows of the source.
func (a *actor) deleteSkippedSource() {
	if source := a.source; source != nil && isSkippedBy(source.State, a.replica.State.Region) {
		a.deleteSource(a.replica.State.Region.End)
		a.syncEngine()
		a.table.setSpan(source.Region.Id, nil)
	}
}

// resumeSourceDeletion does what a crash has kept deleteSkippedSource from doing. It runs on a source, before any actor does.
func (a *actor) resumeSourceDeletion() {
	state := a.getState()
	if state == nil || state.Freeze == nil {
		return
	}
	target := a.table.findActor(state.Freeze.Attempt.TargetId)
	if target == nil || target.getState() == nil || !target.getState().Region.GetSpan().Contains(state.Region.Start) {
		return
	}
	target.source = a.detachReplica()
	target.deleteSource(target.getState().Region.End)
	disk.Check(target.disk.Flush().Sync())
	a.table.setSpan(a.regionID, nil)
}

// isAwaitedByTarget reports whether the local replica of the target may yet apply the merge of this frozen region.
func (a *actor) isAwaitedByTarget() bool {
	state := a.getState()
	if state == nil || state.Freeze == nil {
		return false
	}
	generation := a.table.getGeneration(state.Freeze.Attempt.TargetId)
	return generation != 0 && generation <= state.Freeze.Attempt.TargetGeneration
}

// observeAbsorption takes the notice that the region no longer exists.
func (a *actor) observeAbsorption() {
	if a.replica != nil && !a.isAwaitedByTarget() {
		a.destroyReplica(absorbedReplicaID)
	}
}

// mayBeEmptyOrphan reports whether the replica has neither a leader, nor keys by which the directory could tell that its region has ended.
func (a *actor) mayBeEmptyOrphan() bool {
	return a.replica != nil && a.regionID != wire.SystemRegionID && a.getStoredRegion() == nil && !a.replica.KnowsLeader()
}

// DestroyEmptyReplicas takes wire.Watermarks.AbsorbedRegionIds.
func (t *Table) DestroyEmptyReplicas(absorbedIDs []uint64) {
	for _, regionID := range absorbedIDs {
		if a := t.findActor(regionID); a != nil && !a.isAbsorbed.Load() {
			a.Post(func() {
				if a.mayBeEmptyOrphan() {
					a.observeAbsorption()
				}
			}, true)
		}
	}
}

// retireIfAbsorbed spares the store the visits of an actor that can get no replica.
func (a *actor) retireIfAbsorbed() {
	if a.destroyedID == absorbedReplicaID {
		a.isAbsorbed.Store(true)
		a.table.hasAbsorbedActors.Store(true)
	}
}

func (t *Table) removeAbsorbedActors() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.all = slices.DeleteFunc(slices.Clone(t.all), func(a *actor) bool { return a.isAbsorbed.Load() })
}

// registerAbsorbedIDs directs the queries for the regions that the replica has absorbed to its actor.
func (a *actor) registerAbsorbedIDs() {
	state, t := a.getState(), a.table
	if state == nil || len(state.AbsorbedIDs) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, regionID := range state.AbsorbedIDs {
		t.absorbers[regionID] = a
	}
}

func (t *Table) findAbsorber(regionID uint64) *actor {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.absorbers[regionID]
}

// FindAbsorber returns the status of the local leader that has absorbed a region, or nil.
func (t *Table) FindAbsorber(regionID uint64) *system.ReplicaStatus {
	a := t.findAbsorber(regionID)
	if a == nil {
		return nil
	}
	status := a.status.Load()
	if status == nil {
		return nil
	}
	if _, isListed := slices.BinarySearch(status.AbsorbedIDs, regionID); !isListed { // the status is from before the merge
		return nil
	}
	return status
}
