package kvclient

import (
	"bytes"
	"fmt"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// participant is the part of a transaction that lies in one region.
type participant struct {
	*request // nil until the Prepare is sent
	leader   *route
	prepare  *wire.Prepare
	// queriedRoute is where the last QueryTransaction went.
	queriedRoute *route
}

// plan divides a transaction among the current leaders.
type plan struct {
	table         *spanTable
	participants  []*participant
	byRoute       map[*route]*participant
	suggestedHome uint64
	// problem says why the transaction cannot be sent now; it is empty if it can.
	problem string
}

// measureTransaction returns the size of a transaction, or kv.ErrInvalid if it exceeds a limit.
func measureTransaction(transaction *kv.Transaction) (int, error) {
	byteCount := len(transaction.Request.Reply)
	for _, write := range transaction.Writes {
		switch {
		case len(write.Key) > kv.MaxKeyBytes:
			return 0, fmt.Errorf("%w: a key has %d bytes, and the limit is %d", kv.ErrInvalid, len(write.Key), kv.MaxKeyBytes)
		case len(write.Value) > kv.MaxValueBytes:
			return 0, fmt.Errorf("%w: a value has %d bytes, and the limit is %d", kv.ErrInvalid, len(write.Value), kv.MaxValueBytes)
		case !KeySpace.Contains(write.Key):
			return 0, fmt.Errorf("%w: key %q is outside %v", kv.ErrInvalid, write.Key, KeySpace)
		}
		byteCount += len(write.Key) + len(write.Value)
	}
	for _, span := range transaction.Reads {
		byteCount += len(span.Start) + len(span.End)
	}
	if byteCount > kv.MaxTransactionBytes {
		return 0, fmt.Errorf("%w: the transaction has %d bytes, and the limit is %d", kv.ErrInvalid, byteCount, kv.MaxTransactionBytes)
	}
	return byteCount, nil
}

// planTransaction stores the request record at anchor, unless it is nil.
func planTransaction(table *spanTable, transaction *kv.Transaction, anchor []byte) plan {
	p := plan{table: table}
	pairs := make([]wire.Pair, len(transaction.Writes))
	for index, write := range transaction.Writes {
		owner := p.getParticipant(write.Key)
		if owner == nil {
			return p
		}
		pairs[index].Key, pairs[index].Value = write.Key, write.Value
		owner.prepare.Writes = append(owner.prepare.Writes, &pairs[index])
	}
	if !p.addReads(transaction.Reads) {
		return p
	}
	if len(p.participants) > 0 {
		p.suggestedHome = p.participants[0].leader.region.Id
	}
	if anchor != nil {
		if home := p.getParticipant(anchor); home != nil {
			request := &transaction.Request
			home.prepare.Record = &wire.RequestRecord{
				Anchor: anchor, Hash: bytes.Clone(request.Hash[:]), TimeMillis: request.TimeMillis, Reply: request.Reply,
			}
		}
	} else if len(p.participants) == 0 {
		p.getParticipant(KeySpace.Start) // an empty transaction still needs a timestamp
	}
	return p
}

// addReads cuts spans at region boundaries, and reports whether all their regions have leaders.
func (p *plan) addReads(spans []kv.Span) bool {
	for _, span := range spans {
		for span = intersectSpans(span, KeySpace); hasKeys(span); {
			owner := p.getParticipant(span.Start)
			if owner == nil {
				return false
			}
			region := owner.leader.region
			owner.prepare.Reads = append(owner.prepare.Reads, wire.NewSpan(intersectSpans(span, region.GetSpan())))
			if span.IsPoint() {
				break
			}
			span.Start = region.End
		}
	}
	return true
}

// getParticipant returns nil, and sets problem, if the region of key has no reachable leader.
func (p *plan) getParticipant(key []byte) *participant {
	leader := p.table.findRoute(key)
	if getIfUsable(leader) == nil {
		p.problem = describeLeaderless(leader)
		return nil
	}
	if len(p.participants) > 0 && p.participants[0].leader == leader {
		return p.participants[0]
	}
	if existing := p.byRoute[leader]; existing != nil {
		return existing
	}
	added := &participant{leader: leader, prepare: &wire.Prepare{RegionId: leader.region.Id, Term: leader.term}}
	p.participants = append(p.participants, added)
	if len(p.participants) > 1 { // the common transaction has one participant, and needs no map
		if p.byRoute == nil {
			p.byRoute = map[*route]*participant{}
		}
		p.byRoute[leader] = added
	}
	return added
}

// listParticipants returns the value of Prepare.participants.
func (p *plan) listParticipants() []*wire.Participant {
	if len(p.participants) == 1 {
		return nil
	}
	listed := make([]*wire.Participant, len(p.participants))
	for index, member := range p.participants {
		listed[index] = &wire.Participant{RegionId: member.leader.region.Id}
		for _, replica := range member.leader.region.Replicas {
			listed[index].StoreIds = append(listed[index].StoreIds, replica.StoreId)
		}
	}
	return listed
}
