package oracle

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
)

// grantRetention is how long a transaction with several participants is remembered after its last request, at least. Forgetting
// a transaction only makes it abort, or get a second timestamp.
const grantRetention = time.Second

// grantTable holds the transactions that have asked for a timestamp. An issued one is kept so that a participant
// whose answer was lost can ask again, and it holds no pointer, since there are many.
type grantTable struct {
	current, previous grantGeneration
	rotationTime      time.Duration
	singles           *[singleGrantCount]singleGrant // by nonce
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

// singleGrantCount is the number of slots for the transactions with one participant: a quarter of a second at ten times the fleet's rate.
const singleGrantCount = 1 << 17

// singleGrant is forgotten early if another transaction takes its slot.
type singleGrant struct {
	id         kv.TransactionID
	stamp      kv.Stamp
	expiryTime time.Duration
}

func (t *grantTable) getSingleGrant(id kv.TransactionID) *singleGrant {
	if t.singles == nil {
		t.singles = new([singleGrantCount]singleGrant)
	}
	return &t.singles[id.Nonce%singleGrantCount]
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

func (t *grantTable) getWaiting(id kv.TransactionID) *waitingTransaction {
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

// receiveGrantRequests returns the grants for address.
func (i *issuer) receiveGrantRequests(address string, requests []*wire.GrantRequest, now time.Duration) []*wire.Grant {
	for _, request := range requests {
		memory.Prefetch(i.grants.getSingleGrant(request.GetId().ToKV()))
	}
	grants, allocated := make([]*wire.Grant, 0, len(requests)), make([]wire.Grant, len(requests))
	for index, request := range requests {
		if request.GetParticipantCount() > 1 {
			i.receiveSharedRequest(addressedRequest{address, request}, now)
		} else if stamp := i.grantSingle(request, now); stamp.Timestamp != 0 {
			grants = append(grants, setGrant(&allocated[index], request, stamp))
		}
	}
	return append(grants, i.takePushes(address)...)
}

func setGrant(grant *wire.Grant, request *wire.GrantRequest, stamp kv.Stamp) *wire.Grant {
	grant.Id, grant.RegionId, grant.Timestamp, grant.CatalogVersion = request.Id, request.RegionId, stamp.Timestamp, stamp.CatalogVersion
	return grant
}

// grantSingle returns no stamp if the ceiling is too low.
func (i *issuer) grantSingle(request *wire.GrantRequest, now time.Duration) kv.Stamp {
	id := request.GetId().ToKV()
	remembered := i.grants.getSingleGrant(id)
	if remembered.id != id || remembered.stamp.Timestamp == 0 || now >= remembered.expiryTime {
		if *remembered = (singleGrant{id, i.issueStamp(request, now), now + 2*grantRetention}); remembered.stamp.Timestamp != 0 {
			i.publishIntent(request, remembered.stamp)
		}
	}
	return remembered.stamp
}

func (i *issuer) issueStamp(request *wire.GrantRequest, now time.Duration) kv.Stamp {
	return kv.Stamp{Timestamp: i.issue(min(max(request.TimestampCount, 1), oracleclient.MaxBatchCount), now), CatalogVersion: i.CatalogVersion}
}

func (i *issuer) publishIntent(request *wire.GrantRequest, stamp kv.Stamp) {
	if request.IsNewLeader {
		i.fence = stamp.Timestamp
	}
	i.intents.append(request.WrittenSpans)
}

// receiveSharedRequest takes the request of one of several participants.
func (i *issuer) receiveSharedRequest(participant addressedRequest, now time.Duration) {
	id, address, request := participant.GetId().ToKV(), participant.address, participant.GrantRequest
	if stamp, isIssued := i.grants.findIssued(id); isIssued {
		i.pushGrant(participant, stamp)
		return
	}
	waiting := i.grants.getWaiting(id)
	if index := slices.IndexFunc(waiting.participants, func(other addressedRequest) bool { return other.RegionId == request.RegionId }); index < 0 {
		waiting.participants = append(waiting.participants, participant)
	} else {
		waiting.participants[index].address = address // the relay of the earlier request may have failed
	}
	if len(waiting.participants) < int(request.ParticipantCount) {
		return
	}
	stamp := i.issueStamp(request, now)
	if stamp.Timestamp == 0 {
		return
	}
	delete(i.grants.current.waiting, id)
	i.grants.current.issued.add(id, stamp)
	for _, participant := range waiting.participants {
		i.publishIntent(participant.GrantRequest, stamp)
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
	i.pushes[index].grants = append(i.pushes[index].grants, setGrant(&wire.Grant{}, to.GrantRequest, stamp))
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
