package actor

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/placement"
)

const (
	// loadWindow is the period over which a region's write rate is measured.
	loadWindow = 5 * time.Second
	// An actor is busy once its handler runs for maxUtilization of the time. Requests then queue, since it uses one core at most.
	maxUtilization = 0.6
	// A region is small below Tuning.MaxBucketBytes divided by smallRegionDivisor.
	smallRegionDivisor = 8
	// maxRecordRate is the number of records per second that take a third of a leader's core.
	maxRecordRate = 6000
)

// checkLoad splits a region that has been busy for two windows: at a key that divides its commits, or
// else between its hot keys and its cold rows.
func (a *actor) checkLoad() {
	t, duration := a.table, a.now-a.maintenance.loadWindowTime
	if duration < loadWindow {
		return
	}
	maxRate := getMaxWriteRate(t.Tuning.MaxRegionWritesPerSecond, a.maintenance.busyTime, duration)
	a.maintenance.loadWindowTime, a.maintenance.busyTime = a.now, 0
	dividingKey, hotSpan := a.replica.State.Load.EndWindow(duration, maxRate)
	switch l := a.leader; {
	case l == nil || dividingKey == nil && hotSpan == nil || t.countSmallReplicas() >= t.Tuning.MaxSmallReplicaCount:
	case dividingKey != nil:
		l.splitAutomatically([][]byte{dividingKey})
	default:
		l.splitColdRows(*hotSpan, t.Clock.GetTimestampBefore(duration))
	}
}

// getMaxWriteRate returns the rate above which a region splits, if its actor ran for busyTime of a window. Larger batches make each
// commit cheaper, so a region stays whole while its actor keeps up. A split does not help an actor that is busy with few commits.
func getMaxWriteRate(maxWritesPerSecond float64, busyTime, window time.Duration) float64 {
	if busyTime.Seconds() >= maxUtilization*window.Seconds() {
		return maxWritesPerSecond / 8
	}
	return maxWritesPerSecond
}

func (a *actor) getSmallRegionBytes() uint64 {
	return a.table.Tuning.MaxBucketBytes / smallRegionDivisor
}

func (a *actor) isSmall() bool { return a.replica.State.GetByteCount() < a.getSmallRegionBytes() }

func (t *Table) countSmallReplicas() (count int) {
	for _, status := range t.ListReplicas() {
		if status.IsSmall {
			count++
		}
	}
	return count
}

// splitColdRows makes the keys of hotSpan cheap to move. It splits off the rows on either side that
// existed at timestamp, unless they would be a small region. This bounds the number of
// regions by the data. Later rows do not count, which leaves a stream of inserts the whole gap that it fills.
func (l *leader) splitColdRows(hotSpan kv.Span, timestamp kv.Timestamp) {
	m, minBytes, span := &l.sizing, l.getSmallRegionBytes(), l.state.Region.GetSpan()
	if l.isSmall() || l.replica.HasOperation() || l.state.Applied.WrittenByteCount < m.nextColdScanByteCount {
		return
	}
	var keys [][]byte
	l.startLongScan(func(reader engine.Reader) error {
		for _, side := range []kv.ReadRange{
			{Span: kv.Span{Start: span.Start, End: hotSpan.Start}, Reverse: true},
			{Span: kv.Span{Start: hotSpan.End, End: span.End}},
		} {
			key, err := findColdBoundary(reader, timestamp, side, minBytes)
			if err != nil {
				return err
			}
			if key != nil {
				keys = append(keys, key)
			}
		}
		return nil
	}, func() {
		if len(keys) == 0 {
			m.nextColdScanByteCount = l.state.Applied.WrittenByteCount + l.state.GetByteCount()/rescanDivisor
		}
		l.splitAutomatically(keys)
	})
}

// findColdBoundary returns the first key of side at timestamp, or nil if the rows after it have less than minBytes.
func findColdBoundary(reader engine.Reader, timestamp kv.Timestamp, side kv.ReadRange, minBytes uint64) ([]byte, error) {
	const pageBytes = 256 << 10
	var firstKey []byte
	byteCount := uint64(0)
	for bytes.Compare(side.Span.Start, side.Span.End) < 0 {
		pages, err := mvcc.ReadAll(reader, timestamp, []kv.ReadRange{side}, pageBytes)
		if err != nil {
			return nil, err
		}
		page := pages[0]
		for _, pair := range page.Pairs {
			if firstKey == nil {
				firstKey = bytes.Clone(pair.Key)
			} else if byteCount += uint64(len(pair.Key) + len(pair.Value)); byteCount >= minBytes {
				return firstKey, nil
			}
		}
		switch {
		case page.ResumeKey == nil:
			return nil, nil
		case side.Reverse:
			side.Span.End = page.ResumeKey
		default:
			side.Span.Start = page.ResumeKey
		}
	}
	return nil, nil
}

// splitRecords spreads the request records over about as many regions as a large cluster has stores. Every commit has one, so after an
// outage they carry the whole cluster's rate at once. Fewer regions share each log entry among more records, so a small cluster
// splits them only under load. That needs no sample of keys, since they are hashes.
func (l *leader) splitRecords() {
	span := l.state.Region.GetSpan()
	if !span.Overlaps(kv.RequestRecordSpan) {
		return
	}
	keys := listRecordSplitKeys(span)
	stride := placement.GetRecordStride(l.table.GetClusterInfo().CountActiveStores())
	if duration := l.now - l.recordCountTime; duration >= maintenanceInterval/2 {
		rate := float64(l.state.Load.TakeRecordCount()) / duration.Seconds()
		if l.recordCountTime = l.now; rate > maxRecordRate {
			stride = min(stride, max(1, 1<<bits.Len(uint(len(keys)))>>bits.Len(uint(rate/maxRecordRate))))
		}
	}
	l.splitAutomatically(slices.DeleteFunc(keys, func(key []byte) bool { return int(key[1])%stride != 0 }))
}

// listRecordSplitKeys returns the keys at which the request records of span can be divided.
func listRecordSplitKeys(span kv.Span) (keys [][]byte) {
	for index := 1; index < placement.RecordKeyCount; index++ {
		if key := []byte{kv.RequestPrefix, byte(index)}; span.Contains(key) && !bytes.Equal(key, span.Start) {
			keys = append(keys, key)
		}
	}
	return keys
}
