package peer

import (
	"cmp"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

// A store that is short of CPU or on a bad link still answers heartbeats, but slows every region that it leads. Its round
// trips to most peers are then long, while theirs are long only to it. Under overload or on a wide network all are long, and
// no store counts as lagging.
const (
	// A store's lag is the lower median over its peers of the longest round trip in lagInterval.
	lagInterval = 500 * time.Millisecond
	// It lags when that is minLag, and lagFactor times the lag of most peers, for lagIntervalCount intervals in a row.
	minLag           = 60 * time.Millisecond
	lagFactor        = 4
	lagIntervalCount = 3
	// lagPenalty is how long it then counts as lagging.
	lagPenalty = 10 * time.Second
	// A batch whose round trip is maxRoundTrip, and lagFactor times the local lag, is no sign of life. Its sender could not
	// hand over a leadership through that backlog.
	maxRoundTrip = 500 * time.Millisecond
	// typicalIntervalCount is the time constant of the typical round trip. One interval counts as at most maxTypicalFactor times
	// that average, so a single pause hardly changes it.
	typicalIntervalCount = 10
	maxTypicalFactor     = 3
)

// roundTrips measures the link to one peer.
type roundTrips struct {
	// echoOffset is the peer's send time of its last batch minus the local time at which that was handled, or 0.
	echoOffset   time.Duration
	longest, sum time.Duration // in this interval
	count        int           // likewise
	reportedLag  time.Duration
	shortest     time.Duration // during the current boots, or 0
}

type lagDetector struct {
	lag                         time.Duration // 0 with fewer than two peers
	typicalRoundTrip            time.Duration // the moving average of the lower quartile over the peers of their mean; 0 if unknown
	intervalEndTime, penaltyEnd time.Duration
	laggingCount                int
}

// observe takes a batch that the peer's current boot has sent to this one, and reports whether it is too late to be a sign of life.
func (r *roundTrips) observe(batch *wire.PeerBatch, now, localLag time.Duration) (isOutdated bool) {
	r.echoOffset, r.reportedLag = time.Duration(batch.SendMicros)*time.Microsecond-now, time.Duration(batch.LagMicros)*time.Microsecond
	if batch.EchoMicros == 0 {
		return false
	}
	roundTrip := now - time.Duration(batch.EchoMicros)*time.Microsecond
	r.longest, r.shortest = max(r.longest, roundTrip), min(cmp.Or(r.shortest, roundTrip), max(roundTrip, time.Microsecond))
	r.sum, r.count = r.sum+roundTrip, r.count+1
	return localLag > 0 && roundTrip >= max(maxRoundTrip, lagFactor*localLag)
}

func (t *Table) writeTimes(p *Peer, batch *wire.PeerBatch, now time.Duration) {
	if batch.SendMicros, batch.LagMicros = uint64(now.Microseconds()), uint64(t.detector.lag.Microseconds()); p.roundTrips.echoOffset != 0 {
		batch.EchoMicros = uint64((now + p.roundTrips.echoOffset).Microseconds())
	}
}

// IsLagging reports whether the local store has recently been much slower to answer than its peers.
func (t *Table) IsLagging() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.config.Host.Now() < t.detector.penaltyEnd
}

// GetTypicalRoundTrip returns the local store's recent mean round trip to a typical peer, or 0 if that is unknown.
func (t *Table) GetTypicalRoundTrip() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.detector.typicalRoundTrip
}

// averageRoundTrips takes the mean round trip of each peer that has answered in an interval. A slow store is slow to all its peers,
// while half of the few peers of a fast store can be slow.
func (d *lagDetector) averageRoundTrips(means []time.Duration) {
	if len(means) < 2 {
		return
	}
	slices.Sort(means)
	quartile := max(means[(len(means)-1)/4], time.Microsecond)
	previous := cmp.Or(d.typicalRoundTrip, quartile)
	d.typicalRoundTrip = previous + (min(quartile, maxTypicalFactor*previous+time.Millisecond)-previous)/typicalIntervalCount
}

func (t *Table) detectLag(now time.Duration) {
	d := &t.detector
	if now < d.intervalEndTime {
		return
	}
	var ownLags, peerLags, means []time.Duration
	for _, p := range t.all {
		if p.silentTicks < downTicks {
			ownLags, peerLags = append(ownLags, p.roundTrips.longest), append(peerLags, p.roundTrips.reportedLag)
		}
		if p.roundTrips.count > 0 {
			means = append(means, p.roundTrips.sum/time.Duration(p.roundTrips.count))
		}
		p.roundTrips.longest, p.roundTrips.sum, p.roundTrips.count = 0, 0, 0
	}
	d.averageRoundTrips(means)
	d.intervalEndTime, d.lag = now+lagInterval, 0
	if len(ownLags) < 2 { // a slow round trip to a single peer may be the fault of either
		d.laggingCount = 0
		return
	}
	slices.Sort(ownLags)
	slices.Sort(peerLags)
	if d.lag = ownLags[(len(ownLags)-1)/2]; d.lag < max(minLag, lagFactor*peerLags[len(peerLags)/2]) {
		d.laggingCount = 0
	} else if d.laggingCount++; d.laggingCount >= lagIntervalCount {
		d.penaltyEnd = now + lagPenalty
	}
}
