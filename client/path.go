package client

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/protocol"
)

const (
	// On a path of up to goodRoundTrip, TCP repairs a loss before the client leaves a silent server. Each further millisecond
	// allows allowanceFactor more of silence, up to maxAllowance. See journal/slow-paths.md.
	goodRoundTrip   = 50 * time.Millisecond
	allowanceFactor = 50
	maxAllowance    = 6 * time.Second
	// After this many failed dials in a row, a handshake gets maxAllowance: the path may be too slow to be measured.
	maxFailedDialCount = 3
	// While the path is slow, pings look for an improvement at intervals that double between these. The longest replaces
	// the server's own ping.
	minPingInterval, maxPingInterval = 500 * time.Millisecond, 16 * time.Second
	// minPathPingID is above the ids of the pings of a lease.
	minPathPingID = 1 << 40
)

// path estimates the round trip of the client's own network. Only a handshake raises the estimate, and any faster ping
// lowers it, so a server that becomes slow does not lengthen the wait for itself. It is safe for concurrent use.
type path struct {
	startTime time.Time

	mutex           sync.Mutex
	roundTrip       time.Duration
	failedDialCount int
	pingInterval    time.Duration
	nextPingTime    time.Time
}

// recordHandshake takes the time of at least two round trips.
func (p *path) recordHandshake(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTrip, p.failedDialCount, p.pingInterval, p.nextPingTime = duration/2, 0, minPingInterval, time.Time{}
}

func (p *path) recordFailedDial() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failedDialCount++
}

// newPing returns a ping whose id is its time.
func (p *path) newPing() *protocol.Request {
	return &protocol.Request{Type: protocol.TypePing, ID: minPathPingID + uint64(time.Since(p.startTime).Microseconds())}
}

// getPingAge returns the time since newPing returned id.
func (p *path) getPingAge(id uint64) time.Duration {
	return time.Since(p.startTime) - time.Duration(id-minPathPingID)*time.Microsecond
}

func (p *path) recordPong(id uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTrip = min(p.roundTrip, p.getPingAge(id))
}

func (p *path) getRoundTrip() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.roundTrip
}

// getAllowance returns how much longer than on a good path the client waits for a server.
func (p *path) getAllowance() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failedDialCount >= maxFailedDialCount {
		return maxAllowance
	}
	return min(allowanceFactor*max(0, p.roundTrip-goodRoundTrip), maxAllowance)
}

// takeDuePing reports whether the caller must send a ping.
func (p *path) takeDuePing() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.roundTrip <= goodRoundTrip || time.Now().Before(p.nextPingTime) {
		return false
	}
	p.nextPingTime, p.pingInterval = time.Now().Add(p.pingInterval), min(2*p.pingInterval, maxPingInterval)
	return true
}
