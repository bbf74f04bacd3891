// Package wire holds the protocol between processes. The comments of the .proto files specify it.
package wire

//go:generate buf generate

import (
	"fmt"
	"slices"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
)

// SystemRegionID is the region that holds the oracle and the store registry.
const SystemRegionID = 1

// NewStamp converts a stamp to its wire form.
func NewStamp(stamp kv.Stamp) *Stamp {
	return &Stamp{Timestamp: stamp.Timestamp, CatalogVersion: stamp.CatalogVersion}
}

// ToKV converts the stamp; nil gives the zero stamp.
func (s *Stamp) ToKV() kv.Stamp {
	return kv.Stamp{Timestamp: s.GetTimestamp(), CatalogVersion: s.GetCatalogVersion()}
}

// NewSpan converts a span to its wire form.
func NewSpan(span kv.Span) *Span { return &Span{Start: span.Start, End: span.End} }

// ToKV converts the span.
func (s *Span) ToKV() kv.Span { return kv.Span{Start: s.GetStart(), End: s.GetEnd()} }

// ToKV converts the priority.
func (p *Priority) ToKV() kv.Priority {
	return kv.Priority{Timestamp: p.GetTimestamp(), Nonce: p.GetNonce()}
}

// GetSpan returns the keys of a data region.
func (r *Region) GetSpan() kv.Span { return kv.Span{Start: r.GetStart(), End: r.GetEnd()} }

// FindReplica returns the region's replica on a store, or nil.
func (r *Region) FindReplica(storeID uint64) *Replica {
	for _, replica := range r.GetReplicas() {
		if replica.StoreId == storeID {
			return replica
		}
	}
	return nil
}

// HasVoter reports whether the region has a voter on a store.
func (r *Region) HasVoter(storeID uint64) bool {
	replica := r.FindReplica(storeID)
	return replica != nil && !replica.IsLearner
}

// HasMembership reports whether the region has a voter on each of the distinct voterStoreIDs, and no other replica.
func (r *Region) HasMembership(voterStoreIDs []uint64) bool {
	return len(r.GetReplicas()) == len(voterStoreIDs) && !slices.ContainsFunc(voterStoreIDs, func(storeID uint64) bool { return !r.HasVoter(storeID) })
}

// HasPinnedVoters reports whether an operator has chosen the region's voters within the last ten minutes.
func (r *RegionReport) HasPinnedVoters() bool { return r.GetIsPinned() && !r.GetIsLeaderPin() }

// FindStore returns the record of a store, or nil.
func (c *ClusterInfo) FindStore(storeID uint64) *StoreRecord {
	for _, store := range c.GetStores() {
		if store.Id == storeID {
			return store
		}
	}
	return nil
}

// CountActiveStores returns the number of stores that take replicas and leaderships.
func (c *ClusterInfo) CountActiveStores() (count int) {
	for _, store := range c.GetStores() {
		if store.State == StoreRecord_ACTIVE {
			count++
		}
	}
	return count
}

// GetClusterVersion returns the version whose formats and messages may be used. c may be nil.
func (c *ClusterInfo) GetClusterVersion() clusterversion.Version {
	return clusterversion.Decode(c.GetActiveVersion())
}

// IsNewer reports whether c supersedes other, which may be nil.
func (c *ClusterInfo) IsNewer(other *ClusterInfo) bool {
	if c.GetSystemTerm() != other.GetSystemTerm() {
		return c.GetSystemTerm() > other.GetSystemTerm()
	}
	return c.GetVersion() > other.GetVersion()
}

// NewFailure returns a Failure with a formatted message.
func NewFailure(code Failure_Code, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewTransactionID converts an id to its wire form.
func NewTransactionID(id kv.TransactionID) *TransactionID {
	return &TransactionID{SnapshotTimestamp: id.SnapshotTimestamp, Nonce: id.Nonce}
}

// ToKV converts the id.
func (id *TransactionID) ToKV() kv.TransactionID {
	return kv.TransactionID{SnapshotTimestamp: id.GetSnapshotTimestamp(), Nonce: id.GetNonce()}
}

// NewPriority converts a priority to its wire form.
func NewPriority(priority kv.Priority) *Priority {
	return &Priority{Timestamp: priority.Timestamp, Nonce: priority.Nonce}
}

// ToKV converts the stamp, without its fence.
func (s *FencedStamp) ToKV() kv.Stamp {
	return kv.Stamp{Timestamp: s.GetTimestamp(), CatalogVersion: s.GetCatalogVersion()}
}

// ToMessage wraps the failure.
func (f *Failure) ToMessage() *Message { return &Message{Body: &Message_Failure{Failure: f}} }

// NewDone returns the answer with value, or with failure if that is not nil.
func NewDone(value uint64, failure *Failure) *Message {
	if failure != nil {
		return failure.ToMessage()
	}
	return &Message{Body: &Message_Done{Done: &Done{Value: value}}}
}

// UnlistedRegionID stands for the participants that a Prepare does not list. No region has it.
const UnlistedRegionID = 0

// Requester is where the answer to a request goes. The zero value expects none.
type Requester struct {
	Address   string
	RequestID uint64
}
