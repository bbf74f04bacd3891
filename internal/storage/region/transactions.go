package region

import (
	"cmp"
	"fmt"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/history"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

// deleteWeight is the number of written bytes that a delete counts for besides its key, since it
// turns a whole row into garbage.
const deleteWeight = 256

// Prepared is a transaction with parts in the log that are not resolved there.
type Prepared struct {
	ID        kv.TransactionID
	Timestamp kv.Timestamp
	// Parts are logged and resolved in order, so these are consecutive.
	Parts []*Part
}

// Part is one part of a Prepared.
type Part struct {
	*format.Prepare
	isStored  bool // in a checkpoint
	isWritten bool // its rows, ahead of its resolve
}

// IsComplete reports whether the transaction is prepared. Otherwise its last part has not been applied.
func (p *Prepared) IsComplete() bool {
	last := p.Parts[len(p.Parts)-1]
	return last.PartIndex+1 == last.PartCount
}

func comparePrepares(a, b *Prepared) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.ID.Nonce, b.ID.Nonce))
}

func (s *State) addPart(part *Part) {
	id := part.Id.ToKV()
	prepared := s.Prepares[id]
	if prepared == nil {
		prepared = &Prepared{ID: id, Timestamp: part.Timestamp}
		s.Prepares[id] = prepared
	}
	prepared.Parts = append(prepared.Parts, part)
}

// removeParts removes the first count parts of prepared.
func (s *State) removeParts(prepared *Prepared, count int) {
	for _, part := range prepared.Parts[:count] {
		if part.isStored {
			s.obsoleteKeys = append(s.obsoleteKeys, keys.GetPrepare(s.Region.Id, prepared.ID, part.PartIndex))
		}
	}
	if prepared.Parts = prepared.Parts[count:]; len(prepared.Parts) == 0 {
		delete(s.Prepares, prepared.ID)
	}
}

// FindTransaction returns what the region has recorded about a transaction, or nil if it may still
// be prepared. An answer is a fact about the log, so any replica may give it.
func (s *State) FindTransaction(id kv.TransactionID) *wire.TransactionState {
	commitTimestamp, hasOutcome := s.outcomes.find(id)
	switch prepared := s.Prepares[id]; {
	case hasOutcome && commitTimestamp != 0:
		return &wire.TransactionState{State: wire.TransactionState_COMMITTED, Timestamp: commitTimestamp}
	case hasOutcome:
		return &wire.TransactionState{State: wire.TransactionState_ABORTED}
	case prepared != nil && prepared.IsComplete():
		return &wire.TransactionState{State: wire.TransactionState_PREPARED, Timestamp: prepared.Timestamp}
	case id.SnapshotTimestamp < s.Floors.GetTransaction():
		return &wire.TransactionState{State: wire.TransactionState_TOO_OLD}
	}
	return nil
}

// IsInside reports whether span contains every key of the prepare, the routing keys of its records included.
func IsInside(prepare *format.Prepare, span kv.Span) bool {
	for _, record := range prepare.Records {
		if !span.Contains(record.RoutingKey) {
			return false
		}
	}
	return kv.PackedSpans(prepare.Reads).IsValid(span.Covers) &&
		kv.PackedPairs(prepare.Writes).IsValid(func(write kv.Pair) bool { return span.Contains(write.Key) })
}

// CheckPrepare returns the reason, if any, for which the region's span or floors exclude a prepare.
func (s *State) CheckPrepare(prepare *format.Prepare) *wire.Failure {
	snapshotTimestamp := prepare.Id.GetSnapshotTimestamp()
	if !IsInside(prepare, s.Region.GetSpan()) {
		return wire.NewFailure(wire.Failure_WRONG_REGION, "region %d no longer contains all keys of the transaction", s.Region.Id)
	}
	if floor := max(s.Floors.GetTransaction(), s.Floors.GetVersion()); snapshotTimestamp < floor {
		return wire.NewFailure(wire.Failure_SNAPSHOT_TOO_OLD, "snapshot %d is below floor %d of region %d", snapshotTimestamp, floor, s.Region.Id)
	}
	for _, record := range prepare.Records {
		// A restore may outlast some of its records, and must still write the others.
		if floor := s.Floors.GetRequestMillis(); record.TimeMillis < floor && record.RestoredTimestamp == 0 {
			return wire.NewFailure(wire.Failure_REQUEST_EXPIRED, "request time %d ms is below floor %d ms of region %d", record.TimeMillis, floor, s.Region.Id)
		}
		if s.mayBeUnrecorded(record, snapshotTimestamp) {
			return wire.NewFailure(wire.Failure_REQUEST_EXPIRED, "request time %d ms is ahead of the cluster's, whose backup had no request records", record.TimeMillis)
		}
	}
	return nil
}

// ApplyPrepare commits a transaction without participants, and stores the part of any other. After a failure the
// region has nothing of the transaction, and never will.
func (s *State) ApplyPrepare(prepare *format.Prepare) *wire.Failure {
	id := prepare.Id.ToKV()
	failure, partCount := s.CheckPrepare(prepare), 0
	if prepared := s.Prepares[id]; prepared != nil {
		partCount = len(prepared.Parts)
	}
	if _, hasOutcome := s.outcomes.find(id); failure == nil && (hasOutcome || int(prepare.PartIndex) != partCount) {
		failure = wire.NewFailure(wire.Failure_CONFLICT, "region %d refused the transaction during recovery", s.Region.Id)
	}
	switch {
	case failure != nil && partCount > 0:
		s.ApplyRefuse(id)
	case failure != nil:
	case len(prepare.Participants) == 0:
		s.writeCommit(prepare, prepare.Timestamp)
	default:
		s.addPart(&Part{Prepare: prepare})
	}
	return failure
}

// ApplyResolve commits one part of a prepared transaction, or aborts a transaction, prepared or not.
func (s *State) ApplyResolve(resolve *format.Resolve) {
	id, timestamp := resolve.Id.ToKV(), resolve.CommitTimestamp
	prepared := s.Prepares[id]
	switch {
	case timestamp == 0 && prepared != nil && prepared.Parts[0].PartIndex > 0:
		panic(fmt.Sprintf("region %d: transaction %v is aborted after a part of it committed", s.Region.Id, id))
	case timestamp == 0 && prepared != nil:
		s.removeParts(prepared, len(prepared.Parts))
		s.outcomes.add(id, 0, nil)
	case timestamp == 0:
		s.ApplyRefuse(id)
	case prepared == nil:
		if state := s.FindTransaction(id); state.GetState() != wire.TransactionState_TOO_OLD && state.GetTimestamp() != timestamp {
			panic(fmt.Sprintf("region %d: transaction %v committed at %d, but its state is %v", s.Region.Id, id, timestamp, state))
		}
	case prepared.Parts[0].PartIndex == resolve.PartIndex:
		s.WritePart(prepared, prepared.Parts[0], timestamp)
		if resolve.PartIndex == 0 {
			s.outcomes.add(id, timestamp, prepared.Parts[0].Participants)
		}
		s.removeParts(prepared, 1)
	}
}

// WritePart writes the rows and records of a transaction that is known to have committed at timestamp, once. A leader
// need not wait for the resolve, since every replica will write the same.
func (s *State) WritePart(prepared *Prepared, part *Part, timestamp kv.Timestamp) {
	if timestamp < prepared.Timestamp || !prepared.IsComplete() {
		panic(fmt.Sprintf("region %d: transaction %v committed at %d, but is not prepared at or below that", s.Region.Id, prepared.ID, timestamp))
	}
	if !part.isWritten {
		part.isWritten = true
		s.writeCommit(part.Prepare, timestamp)
	}
}

// ForgetWrittenParts precedes a replacement of rows, which may lack what WritePart has written ahead of the log.
func (s *State) ForgetWrittenParts() {
	for _, prepared := range s.Prepares {
		for _, part := range prepared.Parts {
			part.isWritten = false
		}
	}
	s.History = history.New(s.Applied.MaxCommitTimestamp) // it would get those commits twice
}

// ApplyRefuse ensures that a transaction which is not prepared here never will be.
func (s *State) ApplyRefuse(id kv.TransactionID) {
	if prepared := s.Prepares[id]; prepared != nil && !prepared.IsComplete() {
		s.removeParts(prepared, len(prepared.Parts))
	}
	if s.FindTransaction(id) == nil {
		s.outcomes.add(id, 0, nil)
	}
}

func (s *State) writeCommit(prepare *format.Prepare, timestamp kv.Timestamp) {
	for _, record := range prepare.Records {
		s.writeRequest(record, timestamp)
	}
	commit := history.Commit{Stamp: kv.Stamp{Timestamp: timestamp, CatalogVersion: prepare.CatalogVersion}, Writes: prepare.Writes, GroupVersions: prepare.GroupVersions}
	for write, writeTimestamp := range commit.ListVersions() {
		mvcc.Put(&s.disk.Deferred, write, writeTimestamp)
		s.observeWrite(write.Key, writeTimestamp)
		s.countWrite(write.Key, len(write.Key)+cmp.Or(len(write.Value), deleteWeight))
		s.recordExpiry(write, timestamp)
		if commit.LastKey = write.Key; commit.FirstKey == nil {
			commit.FirstKey = write.Key
		}
	}
	switch {
	case commit.FirstKey != nil:
		s.Applied.MaxCommitTimestamp = max(s.Applied.MaxCommitTimestamp, timestamp)
		s.History.Add(commit)
		s.Load.recordCommit(commit.FirstKey, commit.LastKey, timestamp)
	case len(prepare.Records) > 0:
		if s.Load.recordCount++; timestamp%recordsPerWrite == 0 {
			s.Load.recordCommit(prepare.Records[0].RoutingKey, prepare.Records[0].RoutingKey, timestamp)
		}
	}
}
