package oracle

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
)

// grantRetention is how long a transaction is remembered after its last request, at least. Forgetting one only makes
// it abort, or get a second timestamp.
const grantRetention = time.Second

// grantTable holds the transactions that have asked for a timestamp. An issued one is kept so that a participant
// whose answer was lost can ask again, and it holds no pointer, since there are many.
type grantTable struct {
	current, previous grantGeneration
	rotationTime      time.Duration
	single            waitingTransaction // reused for each transaction with one participant, which never waits
}

type grantGeneration struct {
	waiting map[kv.TransactionID]*waitingTransaction
	issued  issuedTable
}

// issuedTable is partitioned by snapshot timestamp. Nearly all requests have a recent snapshot, so the partitions in use fit
// the CPU's cache.
type issuedTable map[kv.Timestamp]map[kv.TransactionID]kv.Stamp

// partitionMicros is the range of snapshot timestamps in one partition of an issuedTable.
const partitionMicros = 2048

func (t issuedTable) find(id kv.TransactionID) (kv.Stamp, bool) {
	stamp, isFound := t[id.SnapshotTimestamp/partitionMicros][id]
	return stamp, isFound
}

func (t issuedTable) add(id kv.TransactionID, stamp kv.Stamp) {
	key := id.SnapshotTimestamp / partitionMicros
	partition := t[key]
	if partition == nil {
		partition = make(map[kv.TransactionID]kv.Stamp, len(t[key-1]))
		t[key] = partition
	}
	partition[id] = stamp
}

// waitingTransaction lacks the request of some participant.
type waitingTransaction struct {
	participants []addressedRequest
	buffer       [2]addressedRequest
}

type addressedRequest struct {
	address string
	*wire.GrantRequest
}

type addressedGrants struct {
	address string
	grants  []*wire.Grant
}

func (t *grantTable) rotate(now time.Duration) {
	if t.current.issued == nil || now >= t.rotationTime {
		t.previous, t.rotationTime = t.current, now+grantRetention
		t.current = grantGeneration{map[kv.TransactionID]*waitingTransaction{}, issuedTable{}}
	}
}

func (t *grantTable) findIssued(id kv.TransactionID) (kv.Stamp, bool) {
	if stamp, isFound := t.current.issued.find(id); isFound {
		return stamp, true
	}
	stamp, isFound := t.previous.issued.find(id)
	return stamp, isFound
}

func (t *grantTable) getWaiting(id kv.TransactionID, participantCount uint32) *waitingTransaction {
	if participantCount <= 1 {
		t.single.participants = t.single.buffer[:0]
		return &t.single
	}
	waiting := t.current.waiting[id]
	if waiting == nil {
		if waiting = t.previous.waiting[id]; waiting == nil {
			waiting = &waitingTransaction{}
			waiting.participants = waiting.buffer[:0]
		}
		delete(t.previous.waiting, id)
		t.current.waiting[id] = waiting
	}
	return waiting
}

func (i *issuer) receiveGrantRequest(address string, request *wire.GrantRequest, now time.Duration) {
	id, participant := request.GetId().ToKV(), addressedRequest{address, request}
	if stamp, isIssued := i.grants.findIssued(id); isIssued {
		i.pushGrant(participant, stamp)
		return
	}
	waiting := i.grants.getWaiting(id, request.ParticipantCount)
	if index := slices.IndexFunc(waiting.participants, func(other addressedRequest) bool { return other.RegionId == request.RegionId }); index < 0 {
		waiting.participants = append(waiting.participants, participant)
	} else {
		waiting.participants[index].address = address // the relay of the earlier request may have failed
	}
	if len(waiting.participants) < int(request.ParticipantCount) {
		return
	}
	stamp := kv.Stamp{Timestamp: i.issue(min(max(request.TimestampCount, 1), oracleclient.MaxBatchCount), now), CatalogVersion: i.CatalogVersion}
	if stamp.Timestamp == 0 {
		return
	}
	delete(i.grants.current.waiting, id)
	i.grants.current.issued.add(id, stamp)
	for _, participant := range waiting.participants {
		if participant.IsNewLeader {
			i.fence = stamp.Timestamp
		}
		i.intents.append(participant.WrittenSpans)
		i.pushGrant(participant, stamp)
	}
}

func (i *issuer) findPushes(address string) int {
	return slices.IndexFunc(i.pushes, func(push addressedGrants) bool { return push.address == address })
}

func (i *issuer) pushGrant(to addressedRequest, stamp kv.Stamp) {
	index := i.findPushes(to.address)
	if index < 0 {
		index, i.pushes = len(i.pushes), append(i.pushes, addressedGrants{address: to.address})
	}
	grant := &wire.Grant{Id: to.Id, RegionId: to.RegionId, Timestamp: stamp.Timestamp, CatalogVersion: stamp.CatalogVersion}
	i.pushes[index].grants = append(i.pushes[index].grants, grant)
}

func (i *issuer) takePushes(address string) []*wire.Grant {
	index := i.findPushes(address)
	if index < 0 {
		return nil
	}
	grants := i.pushes[index].grants
	i.pushes = slices.Delete(i.pushes, index, index+1)
	return grants
}
