package region

import (
	"bytes"
	"iter"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/mvcc"
)

// AllBuckets yields each bucket with its span, in key order.
func (s *State) AllBuckets() iter.Seq2[kv.Span, *format.Bucket] {
	return func(yield func(kv.Span, *format.Bucket) bool) {
		for index, bucket := range s.Buckets {
			if !yield(s.getBucketSpan(index), bucket) {
				return
			}
		}
	}
}

// AppendCoveringSpans appends, for each bucket and index, the span from its first to its last of keys, which ascend and lie in the
// region. A server skips the spans of the indexes that it does not read.
func (s *State) AppendCoveringSpans(spans kv.PackedSpans, keys [][]byte) kv.PackedSpans {
	const indexPrefixBytes = 2
	for len(keys) > 0 {
		covered := s.getBucketSpan(s.findBucketIndex(keys[0]))
		if key := keys[0]; key[0] < kv.TablePrefix {
			covered = covered.Intersect(kv.Span{Start: key, End: []byte{kv.TablePrefix}})
		} else if key[0] == kv.TablePrefix && len(key) >= indexPrefixBytes {
			covered = covered.Intersect(kv.Span{Start: key, End: kv.GetPrefixEnd(key[:indexPrefixBytes])})
		}
		count, _ := slices.BinarySearchFunc(keys[1:], covered.End, bytes.Compare)
		spans = spans.Append(kv.Span{Start: keys[0], End: kv.GetSuccessor(keys[count])})
		keys = keys[count+1:]
	}
	return spans
}

func (s *State) findBucketIndex(key []byte) int {
	index, isStart := slices.BinarySearchFunc(s.Buckets[1:], key, func(bucket *format.Bucket, key []byte) int { return bytes.Compare(bucket.Start, key) })
	if isStart {
		return index + 1
	}
	return index
}

func (s *State) getBucketSpan(index int) kv.Span {
	if index+1 < len(s.Buckets) {
		return kv.Span{Start: s.Buckets[index].Start, End: s.Buckets[index+1].Start}
	}
	return kv.Span{Start: s.Buckets[index].Start, End: s.Region.End}
}

// GetByteCount estimates the size of the region. It counts overwritten and deleted data until the next measurement.
func (s *State) GetByteCount() (byteCount uint64) {
	for _, bucket := range s.Buckets {
		byteCount += bucket.GetByteCount()
	}
	return byteCount
}

// FindMiddleBucketKey returns the start of the bucket that divides the region's bytes most evenly, or nil if none divides them.
func (s *State) FindMiddleBucketKey() []byte {
	candidates, lowerBytes := make([]mvcc.Size, len(s.Buckets)), int64(0)
	for index, bucket := range s.Buckets {
		candidates[index] = mvcc.Size{ByteCount: lowerBytes, MiddleKey: bucket.Start}
		lowerBytes += int64(bucket.GetByteCount())
	}
	return mvcc.SelectMiddleKey(candidates, lowerBytes)
}

func (s *State) countWrite(key []byte, byteCount int) {
	bucket := s.Buckets[s.findBucketIndex(key)]
	bucket.UnmeasuredByteCount += uint64(byteCount)
	bucket.RecentByteCount += uint64(byteCount)
	s.Applied.WrittenByteCount += uint64(byteCount)
	s.hasUnsavedRegionState = true
}

// MayCountSweptVersions reports whether the size of bucket may include versions that a sweep has deleted, or will delete.
func (s *State) MayCountSweptVersions(bucket *format.Bucket) bool {
	return s.Floors.GetVersion() != 0 && !bucket.IsMeasuredAfterSweep
}

func (s *State) applyMeasurement(measurement *format.BucketMeasurement) {
	index := s.findBucketIndex(measurement.Span.GetStart())
	span, bucket := s.getBucketSpan(index), s.Buckets[index]
	if !bytes.Equal(span.Start, measurement.Span.GetStart()) || !bytes.Equal(span.End, measurement.Span.GetEnd()) {
		return
	}
	bucket.MeasuredByteCount, bucket.DividedByteCount = measurement.ByteCount, 0
	bucket.UnmeasuredByteCount -= min(bucket.UnmeasuredByteCount, measurement.UnmeasuredByteCount)
	if measurement.SweptFloor != nil && *measurement.SweptFloor == bucket.SweptFloor {
		bucket.IsMeasuredAfterSweep = true
	}
	if len(measurement.DividingKey) > 0 {
		s.divideBuckets([][]byte{measurement.DividingKey})
	}
}

// divideBuckets starts a bucket at each of the ascending keys. The parts of a bucket get equal shares of its size. Each gets all of
// its unswept writes, which may lie in any part.
func (s *State) divideBuckets(keys [][]byte) {
	var divided []*format.Bucket
	for span, bucket := range s.AllBuckets() {
		starts := [][]byte{span.Start}
		for ; len(keys) > 0 && span.Contains(keys[0]); keys = keys[1:] {
			starts = append(starts, keys[0])
		}
		starts = slices.CompactFunc(starts, bytes.Equal)
		if len(starts) > 1 {
			bucket.DividedByteCount = max(bucket.DividedByteCount, bucket.GetByteCount())
			bucket.MeasuredByteCount, bucket.UnmeasuredByteCount = bucket.GetByteCount()/uint64(len(starts)), 0
		}
		for _, start := range starts {
			part := bucket.CloneVT()
			part.Start = start
			divided = append(divided, part)
		}
	}
	s.Buckets = divided
}

// appendBuckets adds the buckets of the right neighbor. The two at the boundary become one, unless that would exceed maxJoinedBytes.
//
// The neighbor's unswept writes all count as recent. They may be above the floor of this region's next sweep, which clears the aged counts.
func (s *State) appendBuckets(buckets []*format.Bucket, maxJoinedBytes uint64) {
	for _, bucket := range buckets {
		bucket.RecentByteCount, bucket.AgedByteCount = bucket.RecentByteCount+bucket.AgedByteCount, 0
	}
	left, right := s.Buckets[len(s.Buckets)-1], buckets[0]
	if left.GetByteCount()+right.GetByteCount() <= maxJoinedBytes {
		left.MeasuredByteCount += right.MeasuredByteCount
		left.UnmeasuredByteCount += right.UnmeasuredByteCount
		// Both may have the same writes from a split, and a count above the size makes a sweep due no sooner.
		left.RecentByteCount = min(left.RecentByteCount+right.RecentByteCount, max(left.GetByteCount(), 1))
		left.IsMeasuredAfterSweep = left.IsMeasuredAfterSweep && right.IsMeasuredAfterSweep
		widenExpiries(left, right.MinExpiry, right.MaxExpiry)
		left.DividedByteCount, left.SweptFloor = max(left.DividedByteCount, right.DividedByteCount), min(left.SweptFloor, right.SweptFloor)
		left.MaxRequestMillis, buckets = max(left.MaxRequestMillis, right.MaxRequestMillis), buckets[1:]
	}
	s.Buckets = append(s.Buckets, buckets...)
}

// listBuckets returns the buckets of span, which must begin and end with buckets.
func (s *State) listBuckets(span kv.Span) []*format.Bucket {
	buckets := s.Buckets[s.findBucketIndex(span.Start):]
	if count := slices.IndexFunc(buckets, func(bucket *format.Bucket) bool { return !span.Contains(bucket.Start) }); count >= 0 {
		buckets = buckets[:count]
	}
	return slices.Clone(buckets)
}

// loadBuckets makes one bucket of a region that a release without buckets has stored.
func (s *State) loadBuckets(stored *format.RegionState) {
	if len(stored.Buckets) > 0 {
		s.Buckets = stored.Buckets
		return
	}
	agedCount := stored.SweepProgress.GetAgedByteCount()
	bucket := &format.Bucket{
		Start: s.Region.Start, SweptFloor: s.Floors.GetVersion(),
		RecentByteCount: s.Applied.WrittenByteCount - min(agedCount, s.Applied.WrittenByteCount),
		AgedByteCount:   agedCount - stored.SweepProgress.GetSweptByteCount(),
	}
	if s.Applied.MaxCommitTimestamp > bucket.SweptFloor { // the counts lack the writes from before the split that created the region
		bucket.RecentByteCount = max(bucket.RecentByteCount, 1)
	}
	s.Buckets = []*format.Bucket{bucket}
	s.setWholeMeasurement(stored.MeasuredByteCount, stored.MeasuredAtWrittenByteCount)
}

// setWholeMeasurement takes the size of a region with one bucket, as of a value of format.AppliedState.WrittenByteCount.
func (s *State) setWholeMeasurement(byteCount, atWrittenByteCount uint64) {
	bucket := s.Buckets[0]
	bucket.MeasuredByteCount, bucket.DividedByteCount = byteCount, 0
	bucket.UnmeasuredByteCount = s.Applied.WrittenByteCount - min(atWrittenByteCount, s.Applied.WrittenByteCount)
}
