package client

import (
	"math"

	"github.com/readset/readset/internal/protocol"
)

// The clocks of a client and a server may drift apart by one part in driftDivisor.
const driftDivisor = 1000

// expired is below every time of a clock.
const expired = math.MinInt64

// lease computes until when the results of one connection are current, and when to ping. It does no I/O. Its times are
// milliseconds. "Freshness" in docs/protocol.md specifies it, with test vectors.
type lease struct {
	maxStaleness int64
	// When the server's clock showed anchorServerTime, the client's showed at least anchorTime.
	anchorTime, anchorServerTime int64
	completeTime                 int64 // of the last renewal, on the server's clock
	roundTrip                    int64 // the delay of the last heartbeat, without the allowance for drift
	hasAnchor, hasRenewal        bool

	pingID                  uint64
	pingTime, reportedDelay int64
	// matchTime is that of the last ping, or of a later heartbeat whose delay was near reportedDelay.
	matchTime     int64
	minRoundTrip  int64 // since the last ping
	isPingPending bool
}

// toClientTime rounds down.
func (l *lease) toClientTime(serverTime int64) int64 {
	elapsed := serverTime - l.anchorServerTime
	return l.anchorTime + elapsed - (max(elapsed, -elapsed)+driftDivisor-1)/driftDivisor
}

// getExpiry returns the time from which results are stale.
func (l *lease) getExpiry() int64 {
	if !l.hasAnchor || !l.hasRenewal {
		return expired
	}
	return l.toClientTime(l.completeTime) + l.maxStaleness
}

// newPing returns a ping that the caller must send.
func (l *lease) newPing(now, delay int64) *protocol.Request {
	l.pingID++
	l.pingTime, l.reportedDelay, l.isPingPending = now, delay, true
	l.matchTime, l.minRoundTrip = now, math.MaxInt64
	if l.pingID == 1 { // it reports no delay, so any differing one is due
		l.matchTime = math.MinInt64 / 2
	}
	return &protocol.Request{Type: protocol.TypePing, ID: l.pingID, DelayMillis: uint64(delay)}
}

// recordHeartbeat returns a ping that the caller must send, or nil.
func (l *lease) recordHeartbeat(now int64, heartbeat *protocol.Response) *protocol.Request {
	serverTime := int64(heartbeat.TimeMillis)
	if serverTime == 0 {
		return nil
	}
	if l.isPingPending && heartbeat.ID == l.pingID {
		l.isPingPending = false
		if !l.hasAnchor || l.pingTime > l.toClientTime(serverTime) {
			l.anchorTime, l.anchorServerTime, l.hasAnchor = l.pingTime, serverTime, true
		}
	}
	if heartbeat.LagMillis != 0 {
		l.completeTime, l.hasRenewal = serverTime-int64(heartbeat.LagMillis), true
	}
	if l.isPingPending {
		return nil
	}
	delay, tolerance, pingAge := max(1, now-l.toClientTime(serverTime)), l.maxStaleness/10, now-l.pingTime
	l.roundTrip = max(0, now-l.anchorTime-(serverTime-l.anchorServerTime))
	l.minRoundTrip = min(l.minRoundTrip, l.roundTrip)
	difference := max(delay-l.reportedDelay, l.reportedDelay-delay)
	if difference <= tolerance {
		l.matchTime = now
	}
	// A first ping is often slow only because many clients connect at once.
	mayImprove := l.minRoundTrip > tolerance/10 && pingAge>>(l.pingID-1) >= l.maxStaleness
	// A stall delays the heartbeats of all clients of a link or process. Their pings would keep it congested, so only a lasting
	// difference counts. See journal/stalled-clients.md.
	hasChanged := difference > tolerance && now-l.matchTime >= l.maxStaleness*l.maxStaleness/(2*difference)
	if mayImprove || hasChanged && pingAge >= l.maxStaleness/4 || l.reportedDelay > tolerance && pingAge >= 10*l.maxStaleness {
		return l.newPing(now, delay)
	}
	return nil
}
