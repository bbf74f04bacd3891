package kvclient

import (
	"bytes"
	"fmt"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// A part of a transaction ends at either limit. No message, log entry or event batch of a region is then much larger, so
// small transactions pass between the parts of a large one.
const (
	defaultMaxPartItemCount = 512
	maxPartBytes            = 128 << 10
)

// part is one Prepare of a participant. Its writes are packed only when it is sent, since a plan is made under the mutex of the
// Client, and copying the values of a large transaction would stop all its other calls.
type part struct {
	*wire.Prepare
	writes []kv.Pair // consecutive in the transaction
}

// packPrepare returns the complete message.
func (p part) packPrepare() *wire.Prepare {
	if p.Writes == nil && len(p.writes) > 0 {
		p.Writes = kv.PackPairs(p.writes)
	}
	return p.Prepare
}

// participant is what a transaction does in one region.
type participant struct {
	*request // nil until the first part is sent
	leader   *route
	parts    []part
	hasKeys  bool // and not only request records
	// Of the last part:
	itemCount, byteCount int
	sentCount            int
	// queriedRoute is where the last QueryTransaction went.
	queriedRoute *route
}

// plan divides a transaction among the current leaders.
type plan struct {
	table            *routeTable
	maxPartItemCount int
	participants     []*participant
	byRoute          map[*route]*participant
	last             *participant // of the last item
	// problem says why the transaction cannot be sent now; it is empty if it can.
	problem string
}

// measureTransaction returns the size of a transaction, or kv.ErrInvalid if it exceeds a limit.
func measureTransaction(transaction *kv.Transaction) (byteCount int, _ error) {
	for index, write := range transaction.Writes {
		switch {
		case len(write.Key) > kv.MaxKeyBytes:
			return 0, fmt.Errorf("%w: a key has %d bytes, and the limit is %d", kv.ErrInvalid, len(write.Key), kv.MaxKeyBytes)
		case len(write.Value) > kv.MaxValueBytes:
			return 0, fmt.Errorf("%w: a value has %d bytes, and the limit is %d", kv.ErrInvalid, len(write.Value), kv.MaxValueBytes)
		case !kv.KeySpace.Contains(write.Key):
			return 0, fmt.Errorf("%w: key %q is outside %v", kv.ErrInvalid, write.Key, kv.KeySpace)
		case index > 0 && bytes.Compare(transaction.Writes[index-1].Key, write.Key) >= 0:
			return 0, fmt.Errorf("%w: written key %q is not above the previous one", kv.ErrInvalid, write.Key)
		}
	}
	if byteCount = transaction.GetByteCount(); byteCount > kv.MaxTransactionBytes {
		return 0, fmt.Errorf("%w: the transaction has %d bytes, and the limit is %d", kv.ErrInvalid, byteCount, kv.MaxTransactionBytes)
	}
	return byteCount, nil
}

// planTransaction stores each request at the routing keys that listRoutingKeys returns for it.
func (c *committer) planTransaction(transaction *kv.Transaction, listRoutingKeys func(*kv.Request) [][]byte) plan {
	p, absentKeys := plan{table: &c.router.table, maxPartItemCount: c.maxPartItemCount}, transaction.AbsentKeys
	groupVersions := transaction.GroupVersions
	for index, write := range transaction.Writes {
		var versions kv.Pair
		if len(groupVersions) > 0 && bytes.Equal(groupVersions[0].Key, write.Key) {
			versions, groupVersions = groupVersions[0], groupVersions[1:]
		}
		part := p.addItem(write.Key, len(write.Key)+len(write.Value)+len(versions.Value))
		if part == nil {
			return p
		}
		if versions.Key != nil {
			part.GroupVersions = kv.PackedPairs(part.GroupVersions).Append(versions)
		}
		if part.writes = transaction.Writes[index-len(part.writes) : index+1]; len(absentKeys) > 0 && bytes.Equal(absentKeys[0], write.Key) {
			part.AbsentKeys, absentKeys = kv.PackedSpans(part.AbsentKeys).Append(kv.Span{Start: write.Key}), absentKeys[1:]
		}
	}
	if !p.addReads(transaction.Reads) {
		return p
	}
	for _, member := range p.participants {
		member.hasKeys = true
	}
	for index := range transaction.Requests {
		request := &transaction.Requests[index]
		for _, routingKey := range listRoutingKeys(request) {
			part := p.addItem(routingKey, len(request.Reply))
			if part == nil {
				return p
			}
			part.Records = append(part.Records, &wire.RequestRecord{
				RoutingKey: routingKey, Hash: bytes.Clone(request.Hash[:]), TimeMillis: request.TimeMillis, Reply: request.Reply,
				TimestampOffset: uint32(len(transaction.Requests) - 1 - index), RestoredTimestamp: request.RestoredTimestamp,
			})
		}
	}
	if len(p.participants) == 0 {
		p.addItem(kv.KeySpace.Start, 0) // an empty transaction still needs a timestamp
	}
	return p
}

func listOwnRoutingKey(request *kv.Request) [][]byte { return [][]byte{request.GetRoutingKey()} }

// addReads cuts spans at region boundaries, and reports whether all their regions have leaders.
func (p *plan) addReads(spans kv.SpanSet) bool {
	for _, span := range spans {
		for span = span.Intersect(kv.KeySpace); hasKeys(span); {
			part := p.addItem(span.Start, len(span.Start)+len(span.End))
			if part == nil {
				return false
			}
			regionSpan := p.last.leader.Region.GetSpan()
			if part.Reads = kv.PackedSpans(part.Reads).Append(span.Intersect(regionSpan)); span.IsPoint() {
				break
			}
			span.Start = regionSpan.End
		}
	}
	return true
}

// addItem returns the part that takes an item at key. It returns nil, and sets problem, if the region of key has no
// reachable leader.
func (p *plan) addItem(key []byte, byteCount int) *part {
	if p.last == nil || !p.last.leader.Region.GetSpan().Contains(key) {
		leader := p.table.findRoute(key)
		if !leader.isUsable() {
			p.problem = describeLeaderless(leader)
			return nil
		}
		p.last = p.getParticipant(leader)
	}
	owner, leader := p.last, p.last.leader
	if len(owner.parts) == 0 || owner.itemCount >= p.maxPartItemCount || owner.byteCount >= maxPartBytes {
		owner.parts = append(owner.parts, part{Prepare: &wire.Prepare{RegionId: leader.Region.Id, Term: leader.Term, PartIndex: uint32(len(owner.parts))}})
		owner.itemCount, owner.byteCount = 0, 0
	}
	owner.itemCount++
	owner.byteCount += byteCount
	return &owner.parts[len(owner.parts)-1]
}

func (p *plan) getParticipant(leader *route) *participant {
	const maxScannedCount = 8 // the common transaction has a few participants, and needs no map
	for _, existing := range p.participants[:min(len(p.participants), maxScannedCount)] {
		if existing.leader == leader {
			return existing
		}
	}
	if existing := p.byRoute[leader]; existing != nil {
		return existing
	}
	added := &participant{leader: leader}
	if p.participants = append(p.participants, added); len(p.participants) > maxScannedCount {
		if p.byRoute == nil {
			p.byRoute = map[*route]*participant{}
		}
		p.byRoute[leader] = added
	}
	return added
}

// countPartWindows returns how many times the participant with the most parts fills its partWindow.
func (p *plan) countPartWindows() (windowCount int) {
	for _, member := range p.participants {
		windowCount = max(windowCount, (len(member.parts)+partWindow-1)/partWindow)
	}
	return windowCount
}

// commitsAlone reports whether the only answer will be COMMITTED, and not PREPARED.
func (p *plan) commitsAlone() bool {
	return len(p.participants) == 1 && len(p.participants[0].parts) == 1
}
