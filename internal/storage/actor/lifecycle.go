package actor

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/replica"
)

// load restores the region from its checkpoint and its records in the write-ahead log.
func (a *actor) load(records []*format.LogRecord) {
	stored, state := &format.LogState{}, region.Load(a.disk, a.regionID)
	a.disk.Load(keys.GetLogState(a.regionID), stored)
	if stored.IsDestroyed {
		a.destroyedID, stored = stored.ReplicaId, &format.LogState{}
		a.retireIfAbsorbed()
	}
	if count := len(records); count > 0 && records[count-1].ReplicaId > max(stored.ReplicaId, a.destroyedID) {
		stored = &format.LogState{ReplicaId: records[count-1].ReplicaId}
	}
	if state != nil && stored.TruncatedIndex == 0 { // it is from a split, and no checkpoint of the log has followed
		if replicaID := a.findOwnReplicaID(state); replicaID >= stored.ReplicaId && replicaID > a.destroyedID {
			if replicaID > stored.ReplicaId {
				stored = &format.LogState{ReplicaId: replicaID}
			}
			startLogAtInitialIndex(stored)
		} else {
			a.deleteRegionData(state.Region)
			disk.Check(a.disk.Flush().Sync())
			state = nil
		}
	}
	if stored.ReplicaId == 0 {
		return
	}
	var appliedIndex uint64
	if state != nil {
		appliedIndex = state.Applied.Index
	}
	log := raftlog.Open(a.disk, a.regionID, stored, appliedIndex)
	for _, record := range records {
		if record.ReplicaId == stored.ReplicaId {
			log.Replay(record)
		}
	}
	a.startReplica(log, state)
	a.transfers.partial.Load()
	if state != nil && bytes.Compare(a.transfers.partial.GetRegion().GetEnd(), state.Region.End) > 0 {
		a.transfers.partial.Discard() // its source is running again, and may replace the rows of the pieces
	}
	a.table.setSpan(a.regionID, a.getStoredRegion())
	a.publishGeneration()
	a.registerAbsorbedIDs()
}

func (a *actor) findOwnReplicaID(state *region.State) uint64 {
	return state.Region.FindReplica(a.table.Peers.GetStoreID()).GetId()
}

func startLogAtInitialIndex(state *format.LogState) {
	state.Term, state.TruncatedIndex, state.TruncatedTerm = max(state.Term, region.InitialTerm), region.InitialIndex, region.InitialTerm
}

func (a *actor) startReplica(log *raftlog.Log, state *region.State) {
	a.replica = replica.New(replica.Config{Machine: a, Peers: a.table.Peers, WAL: a.table.WAL, RegionID: a.regionID}, log, state)
	a.checkpoint, a.isStatusChanged = checkpoint{keepsLog: a.hasRetainedLog()}, true
	a.resetMaintenance()
	a.replica.Start()
}

// getReplica returns the replica with an id, creating an empty one if the store has had none as new.
// It returns nil for a replica that has been removed.
func (a *actor) getReplica(replicaID uint64) *replica.Replica {
	switch r := a.replica; {
	case r != nil && r.ID == replicaID:
		return r
	case r != nil && r.ID > replicaID, replicaID <= a.destroyedID:
		return nil
	case r != nil:
		a.destroyReplica(r.ID) // a store has one replica of a region, so the region has removed this one
	}
	a.startReplica(raftlog.New(a.disk, a.regionID, &format.LogState{ReplicaId: replicaID}), nil)
	return a.replica
}

// adoptState gives the replica of a new region its first state, which is durable. It reports false, and deletes the
// region's rows, if the region has removed the replica since.
func (a *actor) adoptState(state *region.State) bool {
	r := a.getReplica(a.findOwnReplicaID(state))
	if r == nil {
		a.deleteRegionData(state.Region)
		a.syncEngine()
		a.table.setSpan(a.regionID, nil)
		return false
	}
	r.Process()
	startLogAtInitialIndex(r.Log.State)
	state.SetDisk(a.disk)
	r.SetState(raftlog.New(a.disk, a.regionID, r.Log.State), state)
	r.Start()
	a.checkpoint, a.isStatusChanged = checkpoint{}, true
	return true
}

func (a *actor) deleteRegionData(descriptor *wire.Region) {
	a.dataVersion.Add(1)
	for _, span := range keys.GetReplicatedSpans(descriptor) {
		a.disk.DeleteRange(span.Start, span.End)
	}
}

func (a *actor) syncEngine() {
	store := a.disk.Flush()
	a.mailbox.RunBlocking(func() { disk.Check(store.Sync()) })
	a.now = a.table.Host.Now()
}

func (a *actor) observeRemoval(replicaID uint64) {
	if r := a.replica; r != nil && r.ID == replicaID {
		a.isStatusChanged = true
		if r.ObserveRemoval() && !a.isAwaitedByTarget() {
			a.destroyReplica(r.ID)
		}
	}
}

// stopReplica ends all that the replica does besides Raft.
func (a *actor) stopReplica() {
	a.publishRole(false, nil)
	a.stopLeading()
	a.closeTransfers()
	a.abandonResumableSnapshot()
	a.resetMaintenance()
	if a.regionID == wire.SystemRegionID {
		a.table.OracleServer.SetRole(oracle.Role{})
	}
}

// destroyReplica deletes a replica that its region has removed, and refuses the replica ids up to destroyedID. That is durable
// before the keys or the region can get another replica.
func (a *actor) destroyReplica(destroyedID uint64) {
	r, source := a.replica, a.source
	a.stopReplica()
	if source != nil {
		a.deleteSource(source.Region.Start)
	}
	if r.State != nil {
		a.deleteRegionData(r.State.Region)
		log := keys.GetLogSpan(a.regionID)
		a.disk.DeleteRange(log.Start, log.End)
	}
	a.disk.Put(keys.GetLogState(a.regionID), &format.LogState{ReplicaId: destroyedID, IsDestroyed: true})
	r.Close()
	a.replica, a.destroyedID, a.isStatusChanged = nil, destroyedID, true
	a.retireIfAbsorbed()
	if a.syncEngine(); r.State != nil {
		a.table.setSpan(a.regionID, nil)
	}
	if source != nil {
		a.table.setSpan(source.Region.Id, nil)
	}
}
