package actor

import (
	"bytes"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/wire"
)

const (
	// A region is scanned again once this fraction of its size has been written, which keeps the cost
	// of scans proportional to that of writes.
	rescanDivisor = 8
	// A small write can delete or replace a large row, so none waits for more periods of VersionRetention
	// than this, which is a day by default.
	maxSkippedSweepCount = 288
	// splitRetryInterval is how soon an oversized region whose split failed is measured again.
	splitRetryInterval = 10 * time.Second
)

// collection is a leader's progress in raising its region's floors, and in measuring it.
type collection struct {
	transactionFloorTime, sweepTime time.Duration
	// The region's written byte count one VersionRetention before the next sweep and before the last.
	agedByteCount, sweptByteCount uint64
	skippedSweepCount             int
	wasSweepLimited               bool // the last sweep left versions that a later one must delete
	nextMeasureTime               time.Duration
	needsMeasurement              bool
	// nextColdScanByteCount is the written byte count from which splitColdRows may scan again.
	nextColdScanByteCount uint64
}

// newCollection gives each region its own phase in the period of sweeps. Regions get their leaders
// together after a split or a failover, and would otherwise be swept in one burst.
func newCollection(a *actor) collection {
	const phaseCount = 61 // a prime, since the ids of successive regions may have a stride
	phase := a.table.Tuning.VersionRetention / phaseCount * time.Duration(a.regionID%phaseCount)
	return collection{transactionFloorTime: a.now, sweepTime: a.now - phase}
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
	agedByteCount := c.agedByteCount
	c.sweepTime, c.agedByteCount = l.now, l.state.Applied.WrittenByteCount
	floor, isProtected := l.getVersionFloor()
	switch writtenByteCount := agedByteCount - c.sweptByteCount; {
	case c.wasSweepLimited && !isProtected:
	case writtenByteCount == 0:
		return
	case writtenByteCount < l.state.MeasuredByteCount/rescanDivisor && c.skippedSweepCount < maxSkippedSweepCount:
		c.skippedSweepCount++
		return
	}
	c.sweptByteCount, c.skippedSweepCount, c.wasSweepLimited = agedByteCount, 0, isProtected
	// Clients' clocks must have passed the floor too. Timestamps never come back after the nodes' clocks
	// ran ahead, and every new request would look expired.
	requestMillis, retentionMillis := min(t.Clock.GetTimestamp()/1000, l.state.Applied.MaxRequestMillis), uint64(t.Tuning.RequestRetention.Milliseconds())
	floors := &format.Floors{Version: floor, RequestMillis: requestMillis - min(requestMillis, retentionMillis)}
	l.proposeCollect(&format.Collect{Floors: floors, Sweep: true}, func(*wire.Failure) {
		c.wasSweepLimited = c.wasSweepLimited || l.state.Floors.GetVersion() < floor // by a prepare
	})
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
		size, err = mvcc.Measure(reader, span)
		return err
	}, func() {
		measurement.ByteCount = uint64(size.ByteCount)
		l.proposeCollect(&format.Collect{Measurement: measurement}, nil)
		l.collection.needsMeasurement, l.collection.nextMeasureTime = false, l.now+tuning.VersionRetention
		if measurement.ByteCount > tuning.MaxRegionBytes && size.MiddleKey != nil {
			l.collection.nextMeasureTime = l.now + splitRetryInterval
			l.startSplit(wire.Requester{}, [][]byte{size.MiddleKey})
		}
	})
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
