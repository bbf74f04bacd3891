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
)

// roundTrips measures the link to one peer.
type roundTrips struct {
	// echoOffset is the peer's send time of its last batch minus the local time at which that was handled, or 0.
	echoOffset  time.Duration
	longest     time.Duration // in this interval
	reportedLag time.Duration
	shortest    time.Duration // during the current boots, or 0
}

type lagDetector struct {
	lag                         time.Duration // 0 with fewer than two peers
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

func (t *Table) detectLag(now time.Duration) {
	d := &t.detector
	if now < d.intervalEndTime {
		return
	}
	var ownLags, peerLags []time.Duration
	for _, p := range t.all {
		if p.silentTicks < downTicks {
			ownLags, peerLags = append(ownLags, p.roundTrips.longest), append(peerLags, p.roundTrips.reportedLag)
		}
		p.roundTrips.longest = 0
	}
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
