package txn

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

// A prepare notice is the answer that a participant would give to a recovery, sent unasked once its prepare is durable. With all notices, a
// leader commits without the detour through the coordinator. Notices may be lost, since a Resolve follows.

// sendPrepareNotices requires that the prepare of t is applied in full.
func (m *Manager) sendPrepareNotices(t *transaction) {
	regionID := m.State.Region.Id
	for _, participant := range t.request.Participants {
		if participant.NeedsNotices && participant.RegionId != regionID {
			query := &wire.QueryTransaction{RegionId: regionID, Id: t.request.Id, AskingRegionId: participant.RegionId}
			m.Leader.SendPrepareNotice(participant.StoreId, NewQueryAnswer(query, &wire.TransactionState{State: wire.TransactionState_PREPARED, Timestamp: t.lowerBound + 1}))
		}
	}
}

// sendAbortNotices follows a final refusal of t, and sends the Resolve that its coordinator will send. Contenders for keys in several
// regions often lock them in different orders, and the oldest then waits until the others have released theirs.
func (m *Manager) sendAbortNotices(t *transaction) {
	for _, participant := range t.request.Participants {
		if participant.NeedsNotices && participant.RegionId != m.State.Region.Id {
			resolve := &wire.Resolve{RegionId: participant.RegionId, Id: t.request.Id}
			m.Leader.SendPrepareNotice(participant.StoreId, &wire.Message{Body: &wire.Message_Resolve{Resolve: resolve}})
		}
	}
}

// recordPrepare notes that regionID has prepared t at timestamp.
func (t *transaction) recordPrepare(regionID uint64, timestamp kv.Timestamp) {
	if t.prepareTimestamps == nil {
		t.prepareTimestamps = map[uint64]kv.Timestamp{}
	}
	t.prepareTimestamps[regionID] = timestamp
}

// isKnownToBePrepared requires phasePrepared. A child has had the prepare since its first state.
func (m *Manager) isKnownToBePrepared(t *transaction, participant *format.Participant) bool {
	return participant.RegionId == m.State.Region.Id || participant.IsChild || t.prepareTimestamps[participant.RegionId] != 0
}

// commitIfAllPrepared requires phasePrepared.
func (m *Manager) commitIfAllPrepared(t *transaction) {
	commitTimestamp := t.lowerBound + 1
	for _, participant := range t.parts[0].prepare.Participants {
		if !m.isKnownToBePrepared(t, participant) {
			return
		}
		commitTimestamp = max(commitTimestamp, t.prepareTimestamps[participant.RegionId])
	}
	m.commit(t, commitTimestamp)
}
