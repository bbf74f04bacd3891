package storage

import (
	"bytes"
	"errors"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/wire"
)

const (
	// maintenanceInterval is how often each replica is looked at. A tick takes its share of them.
	maintenanceInterval = time.Second
	// A region is scanned again once this fraction of its size has been written, which keeps the cost
	// of scans proportional to that of writes.
	rescanDivisor = 8
	// A small write can delete or replace a large row, so none waits for more periods of VersionRetention
	// than this, which is a day by default.
	maxSkippedSweepCount = 288
	// maxRegionHistoryBytes bounds one catch-up reply.
	maxRegionHistoryBytes = 8 << 20
)

// maintenance is a leader's progress in collecting and measuring its region.
type maintenance struct {
	outcomes outcomeCollection

	sweepTime time.Duration
	// The region's written byte count one VersionRetention before the next sweep and before the last.
	agedByteCount, sweptByteCount uint64
	skippedSweepCount             int
	wasSweepHeld                  bool // the last sweep left versions that a later one must delete
	nextMeasureTime               time.Duration
	// nextColdScanByteCount is the written byte count from which splitColdRows may scan again.
	nextColdScanByteCount uint64
}

// newMaintenance gives each region its own phase in the period of sweeps. Regions get their leaders
// together after a split or a failover, and would otherwise be swept in one burst.
func newMaintenance(n *Node, regionID uint64) maintenance {
	const phaseCount = 61 // a prime, since the ids of successive regions may have a stride
	phase := n.tuning.VersionRetention / phaseCount * time.Duration(regionID%phaseCount)
	return maintenance{outcomes: outcomeCollection{startTime: n.now}, sweepTime: n.now - phase}
}

func (n *Node) tickMaintenance() {
	const stride = int(maintenanceInterval / peer.TickInterval)
	if n.isDue(maintenanceInterval) || n.scanner.historyLimit == 0 {
		n.scanner.updateHistoryLimit(n)
	}
	for index := n.tickCount % stride; index < len(n.replicas.all); index += stride {
		r := n.replicas.all[index]
		for _, m := range r.members {
			if m.peer != nil {
				n.keepPeer(m.peer)
			}
		}
		if r.leaderPeer != nil {
			n.keepPeer(r.leaderPeer)
		}
		if r.state == nil {
			continue
		}
		if r.expireLog(); r.regionID == wire.SystemRegionID {
			continue
		}
		r.history.Trim(n.getTimestampBefore(n.tuning.HistoryRetention), n.scanner.historyLimit)
		r.checkLoad()
		if l := r.leader; l != nil {
			l.repeatCommitIndex()
			l.collectOutcomes()
			l.collectVersions()
			l.checkSize()
			l.splitDefaultAnchors()
		}
	}
	n.tickOutcomeChecks()
	n.advanceSweep()
}

func (l *leader) proposeCollect(collect *wire.Collect) {
	l.propose(&wire.Command{Body: &wire.Command_Collect{Collect: collect}}, nil)
}

// expireRequests raises the request floor, which later splits inherit.
func (l *leader) expireRequests(to requester, request *wire.ExpireRequests) {
	collect := &wire.Collect{Floors: &wire.Floors{RequestMillis: request.TimeMillis}}
	l.propose(&wire.Command{Body: &wire.Command_Collect{Collect: collect}}, func(_ uint64, failure *wire.Failure) {
		if failure == nil && !bytes.Equal(l.state.Region.End, request.End) {
			failure = wire.NewFailure(wire.Failure_WRONG_REGION, "region %d has split", l.regionID)
		}
		l.node.replyDone(to, 0, failure)
	})
}

// collectVersions raises the floors of versions and requests, if enough writes have aged since the
// last time, and has every replica sweep below them.
func (l *leader) collectVersions() {
	n, m := l.node, &l.maintenance
	if n.now-m.sweepTime < n.tuning.VersionRetention {
		return
	}
	agedByteCount := m.agedByteCount
	m.sweepTime, m.agedByteCount = n.now, l.state.Applied.WrittenByteCount
	floor, isHeld := n.getVersionFloor()
	switch writtenByteCount := agedByteCount - m.sweptByteCount; {
	case m.wasSweepHeld && !isHeld:
	case writtenByteCount == 0:
		return
	case writtenByteCount < l.state.MeasuredByteCount/rescanDivisor && m.skippedSweepCount < maxSkippedSweepCount:
		m.skippedSweepCount++
		return
	}
	m.sweptByteCount, m.skippedSweepCount, m.wasSweepHeld = agedByteCount, 0, isHeld
	// Clients' clocks must have passed the floor too. Timestamps never come back after the nodes' clocks
	// ran ahead, and every new request would look expired.
	requestMillis, retentionMillis := min(n.newest.Timestamp/1000, l.state.Applied.MaxRequestMillis), uint64(n.tuning.RequestRetention.Milliseconds())
	floors := &wire.Floors{Version: floor, RequestMillis: requestMillis - min(requestMillis, retentionMillis)}
	l.propose(&wire.Command{Body: &wire.Command_Collect{Collect: &wire.Collect{Floors: floors, Sweep: true}}}, func(uint64, *wire.Failure) {
		m.wasSweepHeld = m.wasSweepHeld || l.state.Floors.GetVersion() < floor // by a prepare
	})
}

// getVersionFloor returns the oldest timestamp that must stay readable, and whether a backup or an
// export holds it back.
func (n *Node) getVersionFloor() (floor kv.Timestamp, isHeld bool) {
	floor = n.getTimestampBefore(n.tuning.VersionRetention)
	for _, hold := range n.info.GarbageHolds {
		if hold.Expiry >= n.newest.Timestamp && hold.Timestamp < floor {
			floor, isHeld = hold.Timestamp, true
		}
	}
	return floor, isHeld
}

// checkSize measures a region that a split has left without a size, or whose estimated size exceeds the limit.
func (l *leader) checkSize() {
	limit := l.node.tuning.MaxRegionBytes
	writtenByteCount := l.state.Applied.WrittenByteCount - l.state.MeasuredAtWrittenByteCount
	if l.needsMeasurement || l.state.GetByteCount() > limit && (writtenByteCount > limit/rescanDivisor || l.node.now > l.maintenance.nextMeasureTime) {
		l.measure()
	}
}

// measure scans the region, records its size, and splits it in the middle if it is too large.
func (l *leader) measure() {
	n := l.node
	measurement := &wire.Measurement{Generation: l.state.Region.Generation, AtWrittenByteCount: l.state.Applied.WrittenByteCount}
	var size mvcc.Size
	l.startScan(func(reader engine.Reader, span kv.Span) (err error) {
		size, err = mvcc.Measure(reader, span)
		return err
	}, func() {
		measurement.ByteCount = uint64(size.ByteCount)
		l.proposeCollect(&wire.Collect{Measurement: measurement})
		l.maintenance.nextMeasureTime = n.now + n.tuning.VersionRetention
		if measurement.ByteCount > n.tuning.MaxRegionBytes && size.MiddleKey != nil {
			l.maintenance.nextMeasureTime = n.now + splitRetryInterval
			l.startSplit(requester{}, [][]byte{size.MiddleKey})
		}
	})
}

// startScan runs scan beside the loop on the region's span, unless the region is splitting or the node is
// measuring already. It then calls onDone, if the leader and the span are still the same.
func (l *leader) startScan(scan func(engine.Reader, kv.Span) error, onDone func()) {
	n := l.node
	if n.scanner.isMeasuring || l.split != nil {
		return
	}
	n.scanner.isMeasuring = true
	snapshot, span := n.disk.Flush().NewSnapshot(), l.state.Region.GetSpan()
	n.startTask(func() func() {
		err := errors.Join(scan(snapshot, span), snapshot.Close())
		return func() {
			disk.Check(err)
			n.scanner.isMeasuring = false
			if l.isCurrent() && bytes.Equal(span.End, l.state.Region.End) {
				onDone()
			}
		}
	})
}
