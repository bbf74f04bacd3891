package region

import (
	"fmt"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

// deleteWeight is the number of written bytes that a delete counts for besides its key, since it
// turns a whole row into garbage.
const deleteWeight = 256

// FindTransaction returns what the region has recorded about a transaction, or nil if it may still
// be prepared. An answer is a fact about the log, so any replica may give it.
func (s *State) FindTransaction(id txn.ID) *wire.TransactionState {
	if prepared := s.Prepares[id]; prepared != nil {
		return &wire.TransactionState{State: wire.TransactionState_PREPARED, Timestamp: prepared.Timestamp}
	}
	switch outcome := s.Outcomes[id]; {
	case outcome != nil && outcome.CommitTimestamp != 0:
		return &wire.TransactionState{State: wire.TransactionState_COMMITTED, Timestamp: outcome.CommitTimestamp}
	case outcome != nil:
		return &wire.TransactionState{State: wire.TransactionState_ABORTED}
	case id.SnapshotTimestamp < s.Floors.GetTransaction():
		return &wire.TransactionState{State: wire.TransactionState_TOO_OLD}
	}
	return nil
}

// FindRequest returns what an earlier attempt of the request stored, or nil. record may be nil. A new
// request is usually later than every record, which spares the disk read.
func (s *State) FindRequest(record *wire.RequestRecord) *wire.StoredRequest {
	if record == nil || record.TimeMillis > s.Applied.MaxRequestMillis {
		return nil
	}
	if stored := (&wire.StoredRequest{}); s.disk.Load(keys.GetRequest(record), stored) {
		return stored
	}
	return nil
}

// CheckPrepare returns the reason, if any, for which the region's span or floors exclude a prepare.
func (s *State) CheckPrepare(prepare *wire.Prepare) *wire.Failure {
	snapshotTimestamp := prepare.Id.GetSnapshotTimestamp()
	switch floor := max(s.Floors.GetTransaction(), s.Floors.GetVersion()); {
	case !txn.IsInside(prepare, s.Region.GetSpan()):
		return wire.NewFailure(wire.Failure_WRONG_REGION, "region %d no longer contains all keys of the transaction", s.Region.Id)
	case snapshotTimestamp < floor:
		return wire.NewFailure(wire.Failure_SNAPSHOT_TOO_OLD, "snapshot %d is below floor %d of region %d", snapshotTimestamp, floor, s.Region.Id)
	case prepare.Record != nil && prepare.Record.TimeMillis < s.Floors.GetRequestMillis():
		return wire.NewFailure(wire.Failure_REQUEST_EXPIRED, "request time %d ms is below floor %d ms of region %d",
			prepare.Record.TimeMillis, s.Floors.GetRequestMillis(), s.Region.Id)
	}
	return nil
}

// ApplyPrepare commits a transaction with one participant, and stores the prepare of any other. The
// commit is nil unless rows changed.
func (s *State) ApplyPrepare(prepared *wire.PreparedTransaction) (*wire.Commit, *wire.Failure) {
	prepare := prepared.Prepare
	if failure := s.CheckPrepare(prepare); failure != nil {
		return nil, failure
	}
	id := txn.NewID(prepare.Id)
	switch {
	case s.FindTransaction(id) != nil:
		return nil, wire.NewFailure(wire.Failure_CONFLICT, "region %d refused the transaction during recovery", s.Region.Id)
	case len(prepare.Participants) == 0:
		return s.writeCommit(prepare, prepared.Timestamp), nil
	}
	s.Prepares[id] = prepared
	s.disk.Put(keys.GetTransactionState(s.Region.Id, keys.Prepare, prepare.Id), prepared)
	return nil, nil
}

// ApplyResolve ends a prepared transaction, or refuses one that is not prepared. The commit is nil
// unless rows changed.
func (s *State) ApplyResolve(resolve *wire.Resolve) *wire.Commit {
	id := txn.NewID(resolve.Id)
	prepared := s.Prepares[id]
	if prepared == nil {
		state := s.FindTransaction(id)
		if resolve.CommitTimestamp == 0 {
			s.ApplyRefuse(resolve.Id)
		} else if state.GetState() != wire.TransactionState_TOO_OLD && state.GetTimestamp() != resolve.CommitTimestamp {
			panic(fmt.Sprintf("region %d: transaction %v committed at %d, but its state is %v", s.Region.Id, id, resolve.CommitTimestamp, state))
		}
		return nil
	}
	delete(s.Prepares, id)
	s.disk.Delete(keys.GetTransactionState(s.Region.Id, keys.Prepare, resolve.Id))
	if resolve.CommitTimestamp == 0 {
		s.saveOutcome(&wire.TransactionOutcome{Id: resolve.Id})
		return nil
	}
	if resolve.CommitTimestamp < prepared.Timestamp {
		panic(fmt.Sprintf("region %d: transaction %v committed at %d, below its prepare at %d", s.Region.Id, id, resolve.CommitTimestamp, prepared.Timestamp))
	}
	s.saveOutcome(&wire.TransactionOutcome{Id: resolve.Id, CommitTimestamp: resolve.CommitTimestamp, Participants: prepared.Prepare.Participants})
	return s.writeCommit(prepared.Prepare, resolve.CommitTimestamp)
}

// ApplyRefuse ensures that a transaction which is not prepared here never will be.
func (s *State) ApplyRefuse(id *wire.TransactionID) {
	if s.FindTransaction(txn.NewID(id)) == nil {
		s.saveOutcome(&wire.TransactionOutcome{Id: id})
	}
}

func (s *State) saveOutcome(outcome *wire.TransactionOutcome) {
	s.Outcomes[txn.NewID(outcome.Id)] = outcome
	s.disk.Put(keys.GetTransactionState(s.Region.Id, keys.Outcome, outcome.Id), outcome)
}

func (s *State) writeCommit(prepare *wire.Prepare, timestamp kv.Timestamp) *wire.Commit {
	if record := prepare.Record; record != nil {
		key := keys.GetRequest(record)
		size := s.disk.Put(key, &wire.StoredRequest{CommitTimestamp: timestamp, Reply: record.Reply})
		s.Applied.WrittenByteCount += uint64(len(key) + size)
		s.Applied.MaxRequestMillis = max(s.Applied.MaxRequestMillis, record.TimeMillis)
	}
	if len(prepare.Writes) == 0 {
		return nil
	}
	for _, write := range prepare.Writes {
		mvcc.Put(s.disk, write.ToKV(), timestamp)
		s.Applied.WrittenByteCount += uint64(len(write.Key) + len(write.Value))
		if len(write.Value) == 0 {
			s.Applied.WrittenByteCount += deleteWeight
		}
	}
	s.Applied.MaxCommitTimestamp = max(s.Applied.MaxCommitTimestamp, timestamp)
	return &wire.Commit{Stamp: &wire.Stamp{Timestamp: timestamp, CatalogVersion: prepare.CatalogVersion}, Writes: prepare.Writes}
}

// ApplyCollect raises the floors, and drops the outcomes that nobody can still need: aborts below
// the floor, since a missing record below it means the same, and commits that every participant has
// resolved.
func (s *State) ApplyCollect(collect *wire.Collect) {
	hasNewFloor := collect.Floors.GetTransaction() > s.Floors.GetTransaction()
	// A successor may delete a key before the prepare that wrote it is resolved. If that tombstone were
	// collected, the resolve would bring the key back.
	versionFloor := collect.Floors.GetVersion()
	for _, prepared := range s.Prepares {
		versionFloor = min(versionFloor, prepared.Timestamp-1)
	}
	s.Floors = &wire.Floors{
		Transaction:   max(s.Floors.GetTransaction(), collect.Floors.GetTransaction()),
		Version:       max(s.Floors.GetVersion(), versionFloor),
		RequestMillis: max(s.Floors.GetRequestMillis(), collect.Floors.GetRequestMillis()),
	}
	if measurement := collect.Measurement; measurement.GetGeneration() == s.Region.Generation {
		s.MeasuredByteCount, s.MeasuredAtWrittenByteCount = measurement.ByteCount, measurement.AtWrittenByteCount
	}
	s.saveRegionState()
	for _, resolvedID := range collect.ResolvedIds {
		if id := txn.NewID(resolvedID); id.SnapshotTimestamp < s.Floors.Transaction && s.Outcomes[id] != nil {
			s.deleteOutcome(resolvedID)
		}
	}
	// A busy region applies many entries with one floor, and a scan for each would take quadratic time.
	if hasNewFloor {
		for id, outcome := range s.Outcomes {
			if id.SnapshotTimestamp < s.Floors.Transaction && outcome.CommitTimestamp == 0 {
				s.deleteOutcome(outcome.Id)
			}
		}
	}
}

func (s *State) deleteOutcome(id *wire.TransactionID) {
	delete(s.Outcomes, txn.NewID(id))
	s.disk.Delete(keys.GetTransactionState(s.Region.Id, keys.Outcome, id))
}
