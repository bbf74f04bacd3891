package storage

import (
	"slices"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/wire"
)

// replicaTable holds the store's replicas. The spans of those with a state never overlap.
type replicaTable struct {
	byRegionID map[uint64]*replica
	all        []*replica
	leaders    []*leader
	changed    []*replica // to process in this turn
	ticking    []*replica // without a leader, or leaders with work in progress
	// destroyedIDs holds the last destroyed replica id of each region. Neither it nor a lower one is
	// created again, since the new replica would have forgotten its votes.
	destroyedIDs map[uint64]uint64
}

func (n *Node) loadReplicas() {
	n.replicas.byRegionID, n.replicas.destroyedIDs = map[uint64]*replica{}, map[uint64]uint64{}
	n.disk.Scan(keys.LogStates, func(key, value []byte) bool {
		regionID, stored := keys.GetRegionID(key), &wire.LogState{}
		disk.Decode(key, value, stored)
		if stored.IsDestroyed {
			n.replicas.destroyedIDs[regionID] = stored.ReplicaId
		} else {
			r := n.addReplica(regionID, stored.ReplicaId)
			r.setState(raftlog.Open(n.disk, regionID, stored), region.Load(n.disk, regionID))
			r.startRaft()
		}
		return true
	})
}

func (n *Node) addReplica(regionID, replicaID uint64) *replica {
	r := &replica{node: n, regionID: regionID, id: replicaID, load: loadSample{startTime: n.now}}
	n.replicas.byRegionID[regionID], n.replicas.all = r, append(n.replicas.all, r)
	return r
}

// getReplica returns the replica with an id, creating an empty one if the store has had none as new.
// It returns nil for a replica that has been removed.
func (n *Node) getReplica(regionID, replicaID uint64) *replica {
	r := n.replicas.byRegionID[regionID]
	switch {
	case r != nil && r.id == replicaID:
		return r
	case r != nil && r.id > replicaID, replicaID <= n.replicas.destroyedIDs[regionID]:
		return nil
	case r != nil:
		r.destroy() // a store has one replica of a region, so the region has removed this one
	}
	r = n.addReplica(regionID, replicaID)
	r.setState(raftlog.New(n.disk, regionID, &wire.LogState{ReplicaId: replicaID}), nil)
	r.log.SaveState()
	r.startRaft()
	return r
}

// getRecipient is getReplica for a message, and notes where answers to its sender go.
func (n *Node) getRecipient(p *peerLink, message *wire.RaftMessage) *replica {
	r := n.getReplica(message.GetRegionId(), message.GetTo())
	if r != nil && r.findPeer(message.From) == nil {
		if r.senders == nil {
			r.senders = map[uint64]*peerLink{}
		}
		r.senders[message.From] = p
	}
	return r
}

// createRegion gives the local replica of a new region its first state. The replica may have voted
// already. It returns nil, and deletes the region's rows, if the region has removed it since.
func (n *Node) createRegion(stored *wire.RegionState, parent *wire.AppliedState, system *wire.SystemState) *replica {
	r := n.getReplica(stored.Region.Id, stored.Region.FindReplica(n.getStoreID()).GetId())
	if r == nil {
		n.deleteRegionData(stored.Region)
		return nil
	}
	r.processAllReady()
	logState := r.log.State
	logState.Term = max(logState.Term, region.InitialTerm)
	logState.TruncatedIndex, logState.TruncatedTerm = region.InitialIndex, region.InitialTerm
	r.setState(raftlog.New(n.disk, r.regionID, logState), region.Create(n.disk, stored, parent, system))
	r.log.SaveState()
	// The replica will acknowledge InitialIndex, which only this write or the parent's log backs.
	r.requireSync()
	r.startRaft()
	return r
}

func (n *Node) deleteRegionData(descriptor *wire.Region) {
	for _, span := range keys.GetReplicatedSpans(descriptor) {
		n.disk.DeleteRange(span.Start, span.End)
	}
}

// destroy deletes a replica that its region has removed.
func (r *replica) destroy() {
	n := r.node
	if r.leader != nil {
		r.leader.stop()
	}
	r.revokeConfirmation()
	r.isDestroyed = true
	if r.state != nil {
		n.deleteRegionData(r.state.Region)
		log := keys.GetLogSpan(r.regionID)
		n.disk.DeleteRange(log.Start, log.End)
	}
	n.disk.Put(keys.GetLogState(r.regionID), &wire.LogState{ReplicaId: r.id, IsDestroyed: true})
	n.replicas.destroyedIDs[r.regionID] = r.id
	delete(n.replicas.byRegionID, r.regionID)
	n.replicas.all = removeElement(n.replicas.all, r)
}

func (n *Node) receiveRemovalNotice(notice *wire.RemovalNotice) {
	for _, name := range notice.GetReplicas() {
		if r := n.replicas.byRegionID[name.RegionId]; r != nil && r.id == name.ReplicaId {
			r.destroy()
		}
	}
}

// findOverlap returns a replica of another region that has keys of descriptor, or nil.
func (n *Node) findOverlap(descriptor *wire.Region) *replica {
	for _, r := range n.replicas.all {
		if r.state != nil && r.regionID != descriptor.Id && r.regionID != wire.SystemRegionID &&
			descriptor.Id != wire.SystemRegionID && r.state.Region.GetSpan().Overlaps(descriptor.GetSpan()) {
			return r
		}
	}
	return nil
}

func removeElement[T comparable](elements []T, element T) []T {
	if index := slices.Index(elements, element); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}
