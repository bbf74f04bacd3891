package actor

import (
	"bytes"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

const (
	// A region is scanned again once this fraction of its size has been written, which keeps the cost
	// of scans proportional to that of writes.
	rescanDivisor = 8
	// A small write can delete or replace a large row, so none waits for more periods of VersionRetention
	// than this, which is a day by default.
	maxSkippedSweepCount = 288
	// A region waits for a live follower that lags until it has maxSplitDelayFactor times the size at which it splits.
	maxSplitDelayFactor = 4
	// splitRetryInterval is how soon an oversized region whose split failed is measured again.
	splitRetryInterval = 10 * time.Second
)

// collection is a leader's progress in raising its region's floors, and in measuring it.
type collection struct {
	transactionFloorTime, sweepTime time.Duration
	nextMeasureTime                 time.Duration
	needsMeasurement                bool
	// nextColdScanByteCount is the written byte count from which splitColdRows may scan again.
	nextColdScanByteCount uint64
}

// newCollection continues the period of sweeps that an earlier leader began. A region without unswept writes gets its own phase
// instead. Regions get their leaders together after a split, and would otherwise be swept in one burst.
func newCollection(a *actor) collection {
	const phaseCount = 61 // a prime, since the ids of successive regions may have a stride
	state, period := a.replica.State, a.table.Tuning.VersionRetention
	elapsed := period / phaseCount * time.Duration(a.regionID%phaseCount)
	switch progress := state.SweepProgress; {
	case progress.GetAgedByteCount() != progress.GetSweptByteCount():
		elapsed = min(period, a.table.Host.WallClock().Sub(time.UnixMilli(int64(progress.TimeMillis))).Abs())
	case progress.GetAgedByteCount() != state.Applied.WrittenByteCount:
		elapsed = period
	}
	return collection{transactionFloorTime: a.now, sweepTime: a.now - elapsed}
}

func (l *leader) proposeCollect(collect *format.Collect, onApplied func(*wire.Failure)) {
	l.Propose(&format.Command{Body: &format.Command_Collect{Collect: collect}}, onApplied != nil, onApplied)
}

// computeFloor returns the timestamp that was current retention ago. A floor never falls, so it follows only what the oracle
// itself has said, and no timestamp in a request.
func (t *Table) computeFloor(retention time.Duration) kv.Timestamp {
	return kv.SubtractDuration(t.Clock.GetStamp().GetTimestamp(), retention)
}

// collect proposes what is due, and reports whether more will be soon.
func (l *leader) collect() bool {
	t, c := l.table, &l.collection
	if l.now-c.transactionFloorTime >= t.Tuning.TransactionRetention/2 {
		c.transactionFloorTime = l.now
		if l.transactions.ForgetAnswers(); l.state.HasOutcomesAboveFloor() {
			l.proposeCollect(&format.Collect{Floors: &format.Floors{Transaction: t.computeFloor(t.Tuning.TransactionRetention)}}, nil)
		}
	}
	l.collectVersions()
	limit, writtenByteCount := t.Tuning.MaxRegionBytes, l.state.Applied.WrittenByteCount-l.state.MeasuredAtWrittenByteCount
	// A follower gets a new region only when it applies the split. If that region's log has outgrown its limit by then, it needs a
	// snapshot, during which the region splits again, and so on.
	if byteCount := l.state.GetByteCount(); byteCount > limit && byteCount/maxSplitDelayFactor < limit && l.replica.HasLiveLaggingFollower() {
		return true
	}
	if l.maintenance.needsMeasurement || c.needsMeasurement || l.state.GetByteCount() > limit && (writtenByteCount > limit/rescanDivisor || l.now > c.nextMeasureTime) {
		l.measure()
		return true
	}
	return l.state.HasOutcomesAboveFloor()
}

// collectVersions raises the floors of versions and requests, if enough writes have aged since the
// last time, and has every replica sweep below them.
func (l *leader) collectVersions() {
	t, c := l.table, &l.collection
	if l.now-c.sweepTime < t.Tuning.VersionRetention {
		return
	}
	c.sweepTime = l.now
	previous := l.state.SweepProgress
	next := &format.SweepProgress{
		TimeMillis: uint64(max(0, t.Host.WallClock().UnixMilli())), AgedByteCount: l.state.Applied.WrittenByteCount, SweptByteCount: previous.GetSweptByteCount(),
	}
	switch floor, isProtected := l.getVersionFloor(); {
	case l.isSweepDue(floor):
		if !isProtected {
			next.SweptByteCount = previous.GetAgedByteCount()
		}
		// The floor of transactions makes a replica that ignores PassesPrepares refuse the same prepares.
		floors := &format.Floors{Version: floor, Transaction: floor, RequestMillis: l.computeRequestFloor(next.TimeMillis)}
		l.proposeCollect(&format.Collect{Floors: floors, Sweep: true, PassesPrepares: true, SweepProgress: next}, nil)
	case next.AgedByteCount != previous.GetAgedByteCount():
		l.proposeCollect(&format.Collect{SweepProgress: next}, nil)
	}
}

// isSweepDue reports whether the writes below floor are enough, or old enough, for a scan of the region.
func (l *leader) isSweepDue(floor kv.Timestamp) bool {
	state, previousFloor := l.state, l.state.Floors.GetVersion()
	byteCount := state.SweepProgress.GetAgedByteCount() - state.SweepProgress.GetSweptByteCount()
	switch {
	case floor <= previousFloor:
		return false
	case (floor-previousFloor)/maxSkippedSweepCount > kv.Timestamp(l.table.Tuning.VersionRetention.Microseconds()):
		// The count lacks the writes from before the split that created the region.
		return byteCount > 0 || previousFloor < state.Applied.MaxCommitTimestamp && state.Applied.MaxCommitTimestamp <= floor
	}
	return byteCount > 0 && byteCount >= state.MeasuredByteCount/rescanDivisor
}

// computeRequestFloor returns the floor of requests for a sweep at the time of day nowMillis. A floor never falls, and one in the
// future would refuse every request. So it follows the slowest clock: the oracle's, the clients', and the local one at both ends
// of the period. In case all of them are ahead, it rises only just above the records that expire.
func (l *leader) computeRequestFloor(nowMillis uint64) uint64 {
	t := l.table
	periodEndMillis := l.state.SweepProgress.GetTimeMillis() + uint64(t.Tuning.VersionRetention.Milliseconds())
	nowMillis = min(nowMillis, periodEndMillis, t.Clock.GetTimestamp()/1000, l.state.Applied.MaxRequestMillis)
	if expiredMillis := l.state.FindMaxRequestMillis(nowMillis - min(nowMillis, uint64(t.Tuning.RequestRetention.Milliseconds()))); expiredMillis != 0 {
		return expiredMillis + 1
	}
	return 0
}

// getVersionFloor returns the oldest timestamp that must stay readable, and whether a backup or an
// export holds it back.
func (l *leader) getVersionFloor() (floor kv.Timestamp, isProtected bool) {
	t := l.table
	floor = t.computeFloor(t.Tuning.VersionRetention)
	for _, protection := range t.GetClusterInfo().SnapshotProtections {
		if protection.Expiry >= t.Clock.GetTimestamp() && protection.Timestamp < floor {
			floor, isProtected = protection.Timestamp, true
		}
	}
	return floor, isProtected
}

// measure scans the region, records its size, and splits it in the middle if it is too large.
func (l *leader) measure() {
	tuning := &l.table.Tuning
	measurement := &format.Measurement{Generation: l.state.Region.Generation, AtWrittenByteCount: l.state.Applied.WrittenByteCount}
	var size mvcc.Size
	l.startLongScan(func(reader engine.Reader, span kv.Span) (err error) {
		size, err = measureSpan(reader, span)
		return err
	}, func() {
		measurement.ByteCount = uint64(size.ByteCount)
		l.proposeCollect(&format.Collect{Measurement: measurement}, nil)
		l.collection.needsMeasurement, l.collection.nextMeasureTime = false, l.now+tuning.VersionRetention
		switch {
		case measurement.ByteCount <= tuning.MaxRegionBytes:
		case size.MiddleKey == nil: // only further writes can change that
			l.collection.nextMeasureTime = host.Forever
		default:
			l.collection.nextMeasureTime = l.now + splitRetryInterval
			l.startSplit(wire.Requester{}, [][]byte{size.MiddleKey})
		}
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

// startLongScan runs scan on the region's span, unless the region is splitting or the store is measuring already. It then
// calls onDone, if the leader and the span are still the same.
func (l *leader) startLongScan(scan func(engine.Reader, kv.Span) error, onDone func()) {
	t := l.table
	if l.split != nil || !t.isMeasuring.CompareAndSwap(false, true) {
		return
	}
	reader, span := l.disk.Flush(), l.state.Region.GetSpan()
	t.Tasks.Go(func() {
		defer t.isMeasuring.Store(false)
		if err := scan(reader, span); err != nil {
			t.Fail(err)
			return
		}
		l.postIfLeading(func() {
			if bytes.Equal(span.End, l.state.Region.End) {
				onDone()
			}
		})
	})
}
