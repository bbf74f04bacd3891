package txn

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// HasRaisedFence reports whether the leader has received a marked grant for all its keys. Until then a deposed leader may serve
// reads without a quorum, so nothing may be written without a grant of its own.
func (m *Manager) HasRaisedFence() bool { return m.hasGrant }

// RaiseFence asks for a marked grant that belongs to no transaction, unless such a request is pending. nonce is random.
func (m *Manager) RaiseFence(nonce uint64) {
	if m.fenceRequestID != nil {
		return
	}
	id, mergeCount := kv.TransactionID{SnapshotTimestamp: m.Leader.GetNewestTimestamp(), Nonce: nonce}, m.mergeCount
	m.fenceRequestID = &id
	request := &wire.GrantRequest{Id: wire.NewTransactionID(id), RegionId: m.State.Region.Id, ParticipantCount: 1, IsNewLeader: true}
	m.Leader.RequestGrant(request, func(kv.Stamp) {
		m.fenceRequestID = nil
		m.observeGrant(mergeCount)
	})
}

// observeGrant takes the value that mergeCount had at the request.
func (m *Manager) observeGrant(mergeCount int) { m.hasGrant = m.hasGrant || mergeCount == m.mergeCount }

// ObserveMerge marks requests for timestamps again, until a later request has its grant. A deposed leader of the source, whose
// replica was removed, has not heard of the freeze, and its successor may never have raised the oracle's fence.
func (m *Manager) ObserveMerge() {
	m.hasGrant = false
	m.mergeCount++
}
