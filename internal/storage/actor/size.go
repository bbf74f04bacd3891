package actor

import (
	"cmp"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

const (
	// A region waits for a live follower that lags until it has maxSplitDelayFactor times the size at which it splits.
	maxSplitDelayFactor = 4
	// splitRetryInterval is how soon an oversized region without many further writes repeats a split that failed.
	splitRetryInterval = 10 * time.Second
)

// sizing is a leader's progress in measuring the buckets of its region, and in dividing both.
type sizing struct {
	isMeasuring bool // until the measurement is applied
	// nextMeasureTime delays the scan of a bucket that only a few writes have brought above its limit.
	nextMeasureTime time.Duration
	// The next split by size waits for nextSplitTime, or for the written byte count to reach nextSplitByteCount.
	nextSplitTime      time.Duration
	nextSplitByteCount uint64
	// nextColdScanByteCount is the written byte count from which splitColdRows may scan again.
	nextColdScanByteCount uint64
}

// getMaxRegionBytes returns the size above which a region splits. It exceeds one bucket only once snapshots can resume.
func (t *Table) getMaxRegionBytes() uint64 {
	if !t.hasResumableSnapshots() {
		return t.Tuning.MaxBucketBytes
	}
	return t.Tuning.Placement.GetSplitBytes(cmp.Or(t.placementRegionBytes.Load(), t.Tuning.MaxRegionBytes))
}

// SetPlacementRegionBytes takes wire.ReportAck.MaxRegionBytes.
func (t *Table) SetPlacementRegionBytes(byteCount uint64) { t.placementRegionBytes.Store(byteCount) }

// checkSize starts the split or the measurement that is due, and reports whether more will be soon.
func (l *leader) checkSize() bool {
	isOversized := l.splitBySize()
	for span, bucket := range l.state.AllBuckets() {
		if l.isMeasurementDue(span, bucket) {
			l.measureBucket(span, bucket)
			return true
		}
	}
	return isOversized
}

// splitBySize reports whether the region is too large, and has two buckets between which it can split.
func (l *leader) splitBySize() bool {
	s, limit, byteCount, writtenByteCount := &l.sizing, l.table.getMaxRegionBytes(), l.state.GetByteCount(), l.state.Applied.WrittenByteCount
	if byteCount <= limit {
		return false
	}
	key := l.state.FindMiddleBucketKey()
	switch {
	case key == nil:
	// A follower gets a new region only when it applies the split. If that region's log has outgrown its limit by then, it needs a
	// snapshot, during which the region splits again, and so on.
	case byteCount/maxSplitDelayFactor < limit && l.replica.HasLiveLaggingFollower():
	case l.now >= s.nextSplitTime || writtenByteCount >= s.nextSplitByteCount:
		s.nextSplitTime, s.nextSplitByteCount = l.now+splitRetryInterval, writtenByteCount+limit/rescanDivisor
		l.splitAutomatically([][]byte{key})
	}
	return key != nil
}

func (l *leader) isMeasurementDue(span kv.Span, bucket *format.Bucket) bool {
	limit := l.table.Tuning.MaxBucketBytes
	switch {
	case bucket.DividedByteCount >= l.getSmallRegionBytes() || l.state.MayCountSweptVersions(bucket) && l.canMeasureAfterSweep(span):
		return true
	case bucket.GetByteCount() <= limit:
		return false
	}
	// A bucket that was measured above the limit has no dividing key, which only further writes can change.
	return bucket.UnmeasuredByteCount > limit/rescanDivisor || bucket.MeasuredByteCount <= limit && l.now >= l.sizing.nextMeasureTime
}

// canMeasureAfterSweep reports whether a measurement of span would count no swept version, and every replica would record that.
func (l *leader) canMeasureAfterSweep(span kv.Span) bool {
	return !l.state.HasPendingSweep(span) && l.table.GetClusterInfo().GetClusterVersion() >= clusterversion.SweptSizes
}

// measureBucket scans a bucket, records its size, and divides it in the middle if it is too large.
func (l *leader) measureBucket(span kv.Span, bucket *format.Bucket) {
	s, tuning := &l.sizing, &l.table.Tuning
	if s.isMeasuring {
		return
	}
	measurement := &format.BucketMeasurement{Span: format.NewSpan(span), UnmeasuredByteCount: bucket.UnmeasuredByteCount}
	if l.canMeasureAfterSweep(span) {
		measurement.SweptFloor = new(bucket.SweptFloor)
	}
	s.isMeasuring = l.startLongScan(func(reader engine.Reader) error {
		size, err := measureSpan(reader, span)
		measurement.ByteCount = uint64(size.ByteCount)
		if measurement.ByteCount > tuning.MaxBucketBytes {
			measurement.DividingKey = size.MiddleKey
		}
		return err
	}, func() {
		l.proposeCollect(&format.Collect{BucketMeasurement: measurement}, func(*wire.Failure) {
			s.isMeasuring = false
			if measurement.DividingKey == nil && measurement.ByteCount > tuning.MaxBucketBytes-tuning.MaxBucketBytes/rescanDivisor {
				s.nextMeasureTime = l.now + tuning.VersionRetention
			}
			l.postIfLeading(func() { l.checkSize() })
		})
	})
}

// measureSpan returns the size of the rows and the request records of span, and the middle key of whichever are larger.
func measureSpan(reader engine.Reader, span kv.Span) (size mvcc.Size, err error) {
	defer disk.Recover(&err)
	rows, err := mvcc.Measure(reader, span)
	if err != nil {
		return size, err
	}
	var candidates []mvcc.Size
	var recordBytes int64
	for _, end := range append(listRecordSplitKeys(span), span.End) {
		disk.ScanReader(reader, keys.GetRequestSpan(kv.Span{Start: span.Start, End: end}), func(key, value []byte) bool {
			recordBytes += int64(len(key) + len(value))
			return true
		})
		span.Start, candidates = end, append(candidates, mvcc.Size{ByteCount: recordBytes, MiddleKey: end})
	}
	size = mvcc.Size{ByteCount: rows.ByteCount + recordBytes, MiddleKey: rows.MiddleKey}
	if recordBytes > rows.ByteCount {
		size.MiddleKey = mvcc.SelectMiddleKey(candidates, recordBytes)
	}
	return size, nil
}

// startLongScan runs scan, and then calls onDone if the leader is still the same. It reports false, and does neither, if the region
// is splitting or merging, or the store is scanning already.
func (l *leader) startLongScan(scan func(engine.Reader) error, onDone func()) bool {
	t := l.table
	if l.isResizing() || !t.isMeasuring.CompareAndSwap(false, true) {
		return false
	}
	reader := l.disk.Flush()
	l.StartTask(func() error {
		defer t.isMeasuring.Store(false)
		return scan(reader)
	}, l.guardCall(onDone))
	return true
}
