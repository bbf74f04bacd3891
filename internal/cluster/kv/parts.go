package kv

import (
	"encoding/binary"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
)

// SpanPart is a share of a bulk job.
type SpanPart struct {
	Span Span
	// ByteCount estimates its size on disk: compressed, with old versions, and without the latest writes.
	ByteCount int64
}

// NewPartPair returns the pair by which a read with ReadRange.PartBytes describes a part.
func NewPartPair(start []byte, byteCount int64) Pair {
	return Pair{Key: start, Value: binary.AppendUvarint(nil, uint64(byteCount))}
}

// PartReader is the part of Store that DivideSpan needs.
type PartReader interface {
	Read(at Stamp, ranges []ReadRange, timeout time.Duration) ([]ReadResult, error)
	GetClusterVersion() clusterversion.Version
}

// DivideSpan returns ascending parts that cover the range span, each within one region. It reads no rows: a part ends with a file of a store,
// once it has about partBytes. Below clusterversion.BulkJobs it returns one part without a ByteCount. at may be any readable
// stamp, and timeout bounds the wait for each region.
func DivideSpan(store PartReader, at Stamp, span Span, partBytes int64, timeout time.Duration) (parts []SpanPart, _ error) {
	if store.GetClusterVersion() < clusterversion.BulkJobs {
		return []SpanPart{{Span: span}}, nil
	}
	addPart := func(start []byte, byteCount uint64) {
		if len(parts) > 0 {
			parts[len(parts)-1].Span.End = start
		}
		parts = append(parts, SpanPart{Span{Start: start, End: span.End}, int64(byteCount)})
	}
	for request := (ReadRange{Span: span, IgnoresLocks: true, PartBytes: max(partBytes, 1)}); request.Span.Start != nil; {
		results, err := store.Read(at, []ReadRange{request}, timeout)
		if err != nil {
			return nil, err
		}
		for _, pair := range results[0].Pairs {
			byteCount, _ := binary.Uvarint(pair.Value)
			addPart(pair.Key, byteCount)
		}
		request.Span.Start = results[0].ResumeKey
	}
	return parts, nil
}

// Spreader is a Store that has regions.
type Spreader interface {
	// SpreadSpans prepares spans for about byteCount new bytes, of whose writes sample is a random part. It separates them from other keys,
	// divides them into a few regions for each store, and waits briefly for those to spread. The regions merge again if they stay small.
	SpreadSpans(spans []Span, sample []Pair, byteCount int64, timeout time.Duration) error
}
