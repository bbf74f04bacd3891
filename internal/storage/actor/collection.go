package actor

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/region"
)

const (
	// A bucket is scanned again once this fraction of its size has been written, which keeps the cost
	// of scans proportional to that of writes.
	rescanDivisor = 8
	// A small write can delete or replace a large row, so none waits for more periods of VersionRetention
	// than this, which is a day by default.
	maxSkippedSweepCount = 288
)

// collection is a leader's progress in raising its region's floors.
type collection struct {
	transactionFloorTime, sweepTime time.Duration
	// maxAgedTimestamp is that of the newest write before the period began, or 0 if it is unknown. A sweep clears the count of those
	// writes, so its floor must have passed them. The period's length does not ensure that, since an idle node's oracle time is old.
	maxAgedTimestamp kv.Timestamp
}

// newCollection continues the period of sweeps that an earlier leader began. A region without unswept writes gets its own phase
// instead. Regions get their leaders together after a split, and would otherwise be swept in one burst.
func newCollection(a *actor) collection {
	const phaseCount = 61 // a prime, since the ids of successive regions may have a stride
	state, period := a.replica.State, a.table.Tuning.VersionRetention
	elapsed := period / phaseCount * time.Duration(a.regionID%phaseCount)
	switch {
	case hasAgedWrites(state):
		elapsed = min(period, a.table.Host.WallClock().Sub(time.UnixMilli(int64(state.SweepProgress.GetTimeMillis()))).Abs())
	case hasRecentWrites(state):
		elapsed = period
	}
	c := collection{transactionFloorTime: a.now, sweepTime: a.now - elapsed}
	if !hasRecentWrites(state) {
		c.maxAgedTimestamp = state.Applied.MaxCommitTimestamp
	}
	return c
}

func hasAgedWrites(state *region.State) bool {
	return slices.ContainsFunc(state.Buckets, func(bucket *format.Bucket) bool { return bucket.AgedByteCount > 0 })
}

func hasRecentWrites(state *region.State) bool {
	return slices.ContainsFunc(state.Buckets, func(bucket *format.Bucket) bool { return bucket.RecentByteCount > 0 })
}

// observeMerge follows the absorption of a source, whose unswept writes count as recent. Their period begins at once, unless writes of
// the target await the end of the current period.
func (l *leader) observeMerge() {
	l.transactions.ObserveMerge()
	if hasRecentWrites(l.state) && !hasAgedWrites(l.state) {
		l.collection.sweepTime = l.now - l.table.Tuning.VersionRetention
	}
}

func (l *leader) proposeCollect(collect *format.Collect, onApplied func(*wire.Failure)) {
	l.Propose(&format.Command{Body: &format.Command_Collect{Collect: collect}}, onApplied != nil, onApplied)
}

func (l *leader) proposeNewPeriod(collect *format.Collect) {
	l.proposeCollect(collect, func(*wire.Failure) { l.collection.maxAgedTimestamp = l.state.Applied.MaxCommitTimestamp })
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
	return l.state.HasOutcomesAboveFloor()
}

// collectVersions raises the floors of versions and requests, if enough writes have aged since the
// last time, and has every replica sweep below them.
func (l *leader) collectVersions() {
	t, c := l.table, &l.collection
	if l.now-c.sweepTime < t.Tuning.VersionRetention || t.computeFloor(t.Tuning.VersionRetention) < c.maxAgedTimestamp {
		return
	}
	c.sweepTime = l.now
	collect := &format.Collect{SweepProgress: &format.SweepProgress{TimeMillis: uint64(max(0, t.Host.WallClock().UnixMilli()))}}
	floor, isProtected := l.getVersionFloor()
	// A floor never falls, and a floor of requests in the future would refuse every request. So it follows the slowest clock: the
	// oracle's, the clients', and the local clock at both ends of the period.
	nowMillis := min(collect.SweepProgress.TimeMillis, t.Clock.GetTimestamp()/1000, max(l.state.Applied.MaxRequestMillis, t.maxRequestMillis.Load()))
	periodEndMillis := l.state.SweepProgress.GetTimeMillis() + uint64(t.Tuning.VersionRetention.Milliseconds())
	limitMillis := t.computeRequestLimit(min(nowMillis, periodEndMillis))
	requestFloor, needsNewPeriod := uint64(0), hasRecentWrites(l.state)
	for span, bucket := range l.state.AllBuckets() {
		// The rows beside a home may never be written again.
		isExpired := floor > bucket.SweptFloor && hasOnlyExpiredRequests(bucket, limitMillis)
		if isExpired {
			requestFloor = max(requestFloor, bucket.MaxRequestMillis+1)
		}
		needsNewPeriod = needsNewPeriod || hasOnlyExpiredRequests(bucket, t.computeRequestLimit(nowMillis))
		if isExpired || isSweepDue(bucket, floor, t.Tuning.VersionRetention) || isRemovalDue(bucket, floor, t.Tuning.VersionRetention) {
			collect.SweepSpans = append(collect.SweepSpans, format.NewSpan(span))
		}
	}
	if len(collect.SweepSpans) > 0 {
		// The floor of transactions makes a replica that ignores PassesPrepares refuse the same prepares.
		collect.Floors, collect.Sweep, collect.PassesPrepares = &format.Floors{Version: floor, Transaction: floor, RequestMillis: requestFloor}, true, true
		collect.RepeatsSweep = isProtected
		l.proposeSweep(collect, limitMillis)
	} else if needsNewPeriod {
		l.proposeNewPeriod(collect)
	}
}

// isSweepDue reports whether the writes below floor are enough, or old enough, for a scan of bucket.
func isSweepDue(bucket *format.Bucket, floor kv.Timestamp, retention time.Duration) bool {
	if floor <= bucket.SweptFloor || bucket.AgedByteCount == 0 {
		return false
	}
	sweptByteCount := bucket.GetByteCount() - min(bucket.GetByteCount(), bucket.AgedByteCount+bucket.RecentByteCount)
	return bucket.AgedByteCount >= sweptByteCount/rescanDivisor || (floor-bucket.SweptFloor)/maxSkippedSweepCount > kv.Timestamp(retention.Microseconds())
}

// isRemovalDue reports whether the values of bucket that have expired at floor are enough, or old enough, for a scan. It assumes
// that expiries are spread evenly over their range.
func isRemovalDue(bucket *format.Bucket, floor kv.Timestamp, retention time.Duration) bool {
	delay := min((bucket.MaxExpiry-bucket.MinExpiry)/rescanDivisor, maxSkippedSweepCount*kv.Timestamp(retention.Microseconds()))
	return bucket.MaxExpiry != 0 && floor >= bucket.MinExpiry+delay
}

// computeRequestLimit returns the time below which requests have expired at nowMillis.
func (t *Table) computeRequestLimit(nowMillis uint64) uint64 {
	return nowMillis - min(nowMillis, uint64(t.Tuning.RequestRetention.Milliseconds()))
}

func hasOnlyExpiredRequests(bucket *format.Bucket, limitMillis uint64) bool {
	return bucket.MaxRequestMillis != 0 && bucket.MaxRequestMillis < limitMillis
}

// proposeSweep raises the floor of requests in collect toward limitMillis. In case all clocks are ahead, it rises only just above
// the records that expire.
func (l *leader) proposeSweep(collect *format.Collect, limitMillis uint64) {
	reader := l.disk.Flush()
	l.StartTask(func() error {
		for _, span := range collect.SweepSpans {
			expiredMillis, err := region.FindMaxRequestMillis(reader, span.ToKV(), limitMillis)
			if err != nil {
				return err
			}
			if expiredMillis != 0 {
				collect.Floors.RequestMillis = max(collect.Floors.RequestMillis, expiredMillis+1)
			}
		}
		return nil
	}, l.guardCall(func() { l.proposeNewPeriod(collect) }))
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
