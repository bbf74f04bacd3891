package client

import "time"

// The client pings once minPingedBytes have arrived since its last such ping, or backlogMonitor.delayBound reaches the
// highest allowed delay, and at most once per minTimedPingInterval.
const (
	minPingedBytes       = 4 << 10
	minTimedPingInterval = 400 * time.Millisecond
)

// backlogMonitor detects lines that arrive steadily but late, since they wait in a proxy or a router. The answer to a ping
// waits there too. Its clock runs only while a read waits, so a stall of this process is no backlog. It does no I/O.
type backlogMonitor struct {
	now, lastPingTime time.Duration
	unpingedBytes     int
	pings             []timedPing // the unanswered ones, the oldest first
	// delayBound is the last ping's round trip, plus the most by which the delay of lines can have grown since.
	delayBound time.Duration
	// hasBacklog lasts until a ping is answered in time, since the lines before that answer may be old.
	hasBacklog bool
	hasPongID  bool
}

type timedPing struct {
	id   uint64
	time time.Duration
}

func (m *backlogMonitor) recordRead(waitTime time.Duration, byteCount int) {
	m.now, m.unpingedBytes = m.now+waitTime, m.unpingedBytes+byteCount
}

func (m *backlogMonitor) isPingDue(maxDelay time.Duration) bool {
	if m.hasBacklog {
		return len(m.pings) == 0
	}
	mayBeLate := m.delayBound >= maxDelay && len(m.pings) == 0
	return (mayBeLate || m.unpingedBytes >= minPingedBytes) && m.now-m.lastPingTime >= minTimedPingInterval
}

// recordPing takes the ping's id, or a lower one that is above those of earlier pings.
func (m *backlogMonitor) recordPing(id uint64) {
	m.pings, m.lastPingTime, m.unpingedBytes = append(m.pings, timedPing{id, m.now}), m.now, 0
}

// getPingAge returns the age of the oldest unanswered ping, or 0.
func (m *backlogMonitor) getPingAge() time.Duration {
	if len(m.pings) == 0 {
		return 0
	}
	return m.now - m.pings[0].time
}

// recordHeartbeat takes a heartbeat without an id for an answer, until the server has shown that it repeats ids.
func (m *backlogMonitor) recordHeartbeat(id uint64, maxDelay time.Duration) {
	m.hasPongID = m.hasPongID || id != 0
	for len(m.pings) > 0 && (m.pings[0].id <= id || !m.hasPongID) {
		m.delayBound = m.getPingAge()
		m.hasBacklog, m.pings = m.delayBound >= maxDelay, m.pings[1:]
	}
}
