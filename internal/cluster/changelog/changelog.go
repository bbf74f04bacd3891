// Package changelog reads every commit in a range of timestamps, for the change stream and for continuous backup.
//
// The log is the stored versions themselves, so it is as durable as the rows. A reader's only state is a timestamp, and within one
// Scan a key in each span. Neither names a region or a leader, so splits, merges and elections need no handling.
package changelog

import (
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
)

// Store is the part of kv.Store that a Scan needs.
type Store interface {
	Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error)
	GetClusterVersion() clusterversion.Version
}

// Version is one write of a key. An empty Value is a delete.
type Version struct {
	kv.Pair
	Timestamp kv.Timestamp
}

// Scan reads the versions of some spans in (From, To]. Those of one span are in key order, and then newest first.
type Scan struct {
	store Store
	From  kv.Timestamp
	// To may be lowered between pages. It must not exceed an issued timestamp.
	To kv.Timestamp
	// MaxRequestMillis is the maximum of kv.ReadResult.MaxRequestMillis so far.
	MaxRequestMillis uint64
	remaining        []kv.ReadRange
	maxRangeCount    int // of one page
}

// NewScan requires that from is above 0, and that spans are ranges.
func NewScan(store Store, spans []kv.Span, from, to kv.Timestamp) *Scan {
	s := &Scan{store: store, From: from, To: to, maxRangeCount: len(spans)}
	for _, span := range spans {
		s.remaining = append(s.remaining, kv.ReadRange{Span: span, ChangesAfter: from, CanSkip: true})
	}
	return s
}

// checkClusterVersion returns an error unless every storage node can answer a Scan.
func checkClusterVersion(store Store) error {
	if current := store.GetClusterVersion(); current < clusterversion.ChangeLog {
		return fmt.Errorf("reading changes needs cluster version %d, and the cluster has version %d; finish its upgrade first", clusterversion.ChangeLog, current)
	}
	return nil
}

// IsDone reports whether the pages so far hold every version.
func (s *Scan) IsDone() bool { return len(s.remaining) == 0 || s.To <= s.From }

// ReadPage returns the next versions, which may be none. After an error it can be called again. The error is kv.ErrSnapshotTooOld if
// storage may have collected a version above From.
func (s *Scan) ReadPage(timeout time.Duration) (versions []Version, _ error) {
	if err := checkClusterVersion(s.store); err != nil {
		return nil, err
	}
	results, err := s.store.Read(kv.Stamp{Timestamp: s.To}, s.remaining[:min(len(s.remaining), s.maxRangeCount)], timeout)
	if err != nil {
		return nil, err
	}
	for rangeIndex, result := range results {
		if result.IsSkipped {
			continue
		}
		for index, pair := range result.Pairs {
			versions = append(versions, Version{pair, result.Timestamps[index]})
		}
		s.remaining[rangeIndex].Span.Start, s.remaining[rangeIndex].ResumeTimestamp = result.ResumeKey, result.ResumeTimestamp
		s.MaxRequestMillis = max(s.MaxRequestMillis, result.MaxRequestMillis)
	}
	s.remaining = slices.DeleteFunc(s.remaining, func(readRange kv.ReadRange) bool { return readRange.Span.Start == nil })
	return versions, nil
}
