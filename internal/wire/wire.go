// Package wire holds the node protocol and the stored format of storage nodes. The comments of the
// .proto files specify both.
package wire

//go:generate buf generate

import (
	"fmt"

	"github.com/readset/readset/internal/kv"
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

// ToKV converts the pair.
func (p *Pair) ToKV() kv.Pair { return kv.Pair{Key: p.GetKey(), Value: p.GetValue()} }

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

// FindStore returns the record of a store, or nil.
func (c *ClusterInfo) FindStore(storeID uint64) *StoreRecord {
	for _, store := range c.GetStores() {
		if store.Id == storeID {
			return store
		}
	}
	return nil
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

// MaxUnacknowledgedFrameCount bounds the frames in flight on one stream, and thus those that a follower must
// keep behind a gap.
const MaxUnacknowledgedFrameCount = 1024

// HasWrites reports whether the frame has commits or prepare notices.
func (f *FeedFrame) HasWrites() bool { return len(f.Commits) > 0 || len(f.PrepareNotices) > 0 }
