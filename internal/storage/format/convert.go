// Package format holds what a storage node stores, and its conversions from and to the messages of package
// wire. The comments of format.proto specify it.
package format

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

//go:generate buf generate

// Version is the format to which a storage node migrates older data as it reads it. It never rises again: package
// clusterversion numbers all later formats.
const Version = 2

func convertAll[From, To any](elements []From, convert func(From) To) (converted []To) {
	for _, element := range elements {
		converted = append(converted, convert(element))
	}
	return converted
}

// NewTransactionID converts an id to its stored form.
func NewTransactionID(id kv.TransactionID) *TransactionID {
	return &TransactionID{SnapshotTimestamp: id.SnapshotTimestamp, Nonce: id.Nonce}
}

// ToKV converts the id.
func (id *TransactionID) ToKV() kv.TransactionID {
	return kv.TransactionID{SnapshotTimestamp: id.GetSnapshotTimestamp(), Nonce: id.GetNonce()}
}

// ToKV converts the priority.
func (p *Priority) ToKV() kv.Priority {
	return kv.Priority{Timestamp: p.GetTimestamp(), Nonce: p.GetNonce()}
}

// NewPrepare converts a prepare to its stored form, which still lacks its timestamp.
func NewPrepare(prepare *wire.Prepare) *Prepare {
	stored := &Prepare{
		Id: NewTransactionID(prepare.Id.ToKV()), CatalogVersion: prepare.CatalogVersion, Reads: prepare.Reads, Writes: prepare.Writes,
		PartIndex: prepare.PartIndex, PartCount: prepare.PartCount, GroupVersions: prepare.GroupVersions,
		Records: convertAll(prepare.Records, func(r *wire.RequestRecord) *RequestRecord {
			return &RequestRecord{
				RoutingKey: r.RoutingKey, Hash: r.Hash, TimeMillis: r.TimeMillis, Reply: r.Reply,
				TimestampOffset: r.TimestampOffset, RestoredTimestamp: r.RestoredTimestamp,
			}
		}),
	}
	if len(prepare.Participants) > 1 || prepare.PartCount > 1 { // otherwise its locks end with its entry
		stored.Priority = &Priority{Timestamp: prepare.Priority.GetTimestamp(), Nonce: prepare.Priority.GetNonce()}
		stored.Participants = convertAll(prepare.Participants, func(p *wire.Participant) *Participant {
			return &Participant{RegionId: p.RegionId, StoreIds: []uint64{p.StoreId}}
		})
	}
	return stored
}

// NewRegion converts a descriptor to its stored form.
func NewRegion(r *wire.Region) *Region {
	return &Region{
		Id: r.GetId(), Start: r.GetStart(), End: r.GetEnd(), Generation: r.GetGeneration(), NextReplicaId: r.GetNextReplicaId(),
		Replicas: convertAll(r.GetReplicas(), func(r *wire.Replica) *Replica {
			return &Replica{Id: r.Id, StoreId: r.StoreId, IsLearner: r.IsLearner, IsIncoming: r.IsIncoming, IsOutgoing: r.IsOutgoing}
		}),
	}
}

// ToWire converts the descriptor, which may be nil.
func (r *Region) ToWire() *wire.Region {
	if r == nil {
		return nil
	}
	return &wire.Region{
		Id: r.GetId(), Start: r.GetStart(), End: r.GetEnd(), Generation: r.GetGeneration(), NextReplicaId: r.GetNextReplicaId(),
		Replicas: convertAll(r.GetReplicas(), func(r *Replica) *wire.Replica {
			return &wire.Replica{Id: r.Id, StoreId: r.StoreId, IsLearner: r.IsLearner, IsIncoming: r.IsIncoming, IsOutgoing: r.IsOutgoing}
		}),
	}
}

// NewStoreRecord converts a record to its stored form.
func NewStoreRecord(s *wire.StoreRecord) *StoreRecord {
	return &StoreRecord{Id: s.GetId(), Address: s.GetAddress(), Zone: s.GetZone(), State: int32(s.GetState())}
}

func (s *StoreRecord) toWire() *wire.StoreRecord {
	return &wire.StoreRecord{Id: s.Id, Address: s.Address, Zone: s.Zone, State: wire.StoreRecord_State(s.State)}
}

func newSnapshotProtection(h *wire.SnapshotProtection) *SnapshotProtection {
	return &SnapshotProtection{Id: h.GetId(), Timestamp: h.GetTimestamp(), Expiry: h.GetExpiry()}
}

func (h *SnapshotProtection) toWire() *wire.SnapshotProtection {
	return &wire.SnapshotProtection{Id: h.Id, Timestamp: h.Timestamp, Expiry: h.Expiry}
}

func newOracleTerm(t *wire.OracleTerm) *OracleTerm { return &OracleTerm{Id: t.Id, Floor: t.Floor} }

// OracleTermsToWire converts the terms.
func OracleTermsToWire(terms []*OracleTerm) wire.OracleTerms {
	return convertAll(terms, func(t *OracleTerm) *wire.OracleTerm { return &wire.OracleTerm{Id: t.Id, Floor: t.Floor} })
}

// NewClusterInfo converts a description of the cluster to its stored form.
func NewClusterInfo(c *wire.ClusterInfo) *ClusterInfo {
	return &ClusterInfo{
		ClusterId: c.ClusterId, SystemTerm: c.SystemTerm, Version: c.Version, SystemLeaderAddress: c.SystemLeaderAddress,
		SystemRegion: NewRegion(c.SystemRegion), Stores: convertAll(c.Stores, NewStoreRecord), ReplicationFactor: c.ReplicationFactor,
		IsFormed: c.IsFormed, SnapshotProtections: convertAll(c.SnapshotProtections, newSnapshotProtection), MaxLegacyRequestMillis: c.MaxLegacyRequestMillis,
		ActiveVersion: c.ActiveVersion, RequiredVersion: c.RequiredVersion, RelayCount: c.RelayCount, IsClockGuarded: c.IsClockGuarded,
		OracleTerms: convertAll(c.OracleTerms, newOracleTerm),
	}
}

// ToWire converts the description.
func (c *ClusterInfo) ToWire() *wire.ClusterInfo {
	return &wire.ClusterInfo{
		ClusterId: c.ClusterId, SystemTerm: c.SystemTerm, Version: c.Version, SystemLeaderAddress: c.SystemLeaderAddress,
		SystemRegion: c.SystemRegion.ToWire(), Stores: convertAll(c.Stores, (*StoreRecord).toWire), ReplicationFactor: c.ReplicationFactor,
		IsFormed: c.IsFormed, SnapshotProtections: convertAll(c.SnapshotProtections, (*SnapshotProtection).toWire), MaxLegacyRequestMillis: c.MaxLegacyRequestMillis,
		ActiveVersion: c.ActiveVersion, RequiredVersion: c.RequiredVersion, RelayCount: c.RelayCount, IsClockGuarded: c.IsClockGuarded,
		OracleTerms: OracleTermsToWire(c.OracleTerms),
	}
}

// NewSystemChange converts a request to its stored form. That of an unknown request has no change.
func NewSystemChange(request *wire.SystemRequest) *SystemChange {
	stored := &SystemChange{MaxLegacyRequestMillis: request.MaxLegacyRequestMillis}
	switch change := request.GetChange().(type) {
	case *wire.SystemRequest_Join:
		stored.Change = &SystemChange_Join{NewStoreRecord(change.Join)}
	case *wire.SystemRequest_SetStoreState:
		stored.Change = &SystemChange_SetStoreState{NewStoreRecord(change.SetStoreState)}
	case *wire.SystemRequest_AllocateRegionIds:
		stored.Change = &SystemChange_AllocateRegionIds{change.AllocateRegionIds}
	case *wire.SystemRequest_ActivateCatalog:
		activation := change.ActivateCatalog
		stored.Change = &SystemChange_ActivateCatalog{&ActivateCatalog{
			ExpectedVersion: activation.GetExpectedVersion(), Version: activation.GetVersion(), RetainedTimestamp: activation.GetRetainedTimestamp(),
		}}
	case *wire.SystemRequest_ProtectSnapshot:
		stored.Change = &SystemChange_ProtectSnapshot{newSnapshotProtection(change.ProtectSnapshot)}
	case *wire.SystemRequest_SkipToTimestamp:
		stored.Change = &SystemChange_SkipToTimestamp{change.SkipToTimestamp}
	case *wire.SystemRequest_GuardClock:
		stored.Change = &SystemChange_GuardClock{change.GuardClock}
	case *wire.SystemRequest_MarkFormed:
		stored.Change = &SystemChange_MarkFormed{change.MarkFormed}
	case *wire.SystemRequest_RequireVersion:
		stored.Change = &SystemChange_RequireVersion{change.RequireVersion}
	case *wire.SystemRequest_ActivateVersion:
		stored.Change = &SystemChange_ActivateVersion{change.ActivateVersion}
	}
	return stored
}

// NewSpan converts a range.
func NewSpan(span kv.Span) *Span { return &Span{Start: span.Start, End: span.End} }

// ToKV reverses NewSpan.
func (s *Span) ToKV() kv.Span { return kv.Span{Start: s.GetStart(), End: s.GetEnd()} }

// GetByteCount estimates the size of the bucket.
func (b *Bucket) GetByteCount() uint64 { return b.MeasuredByteCount + b.UnmeasuredByteCount }

// NewMergeAttempt converts an attempt to its stored form.
func NewMergeAttempt(a *wire.MergeAttempt) *MergeAttempt {
	return &MergeAttempt{TargetId: a.GetTargetId(), TargetGeneration: a.GetTargetGeneration(), SourceId: a.GetSourceId()}
}

// ToWire converts the attempt.
func (a *MergeAttempt) ToWire() *wire.MergeAttempt {
	return &wire.MergeAttempt{TargetId: a.GetTargetId(), TargetGeneration: a.GetTargetGeneration(), SourceId: a.GetSourceId()}
}
