package client

import "time"

// The client pings once minPingedBytes have arrived since its last such ping, or backlogMonitor.delayBound reaches
// minPingedDelay, and at most once per minTimedPingInterval.
const (
	minPingedBytes       = 4 << 10
	minPingedDelay       = 700 * time.Millisecond
	minTimedPingInterval = 400 * time.Millisecond
	// maxExcessDelay is how far the delay of lines may exceed the timeout of a silence before they count as a backlog. With the
	// default heartbeat interval that is at 1.9 s, and leaves 400 ms for a ping that follows minPingedDelay and one interval.
	maxExcessDelay = 850 * time.Millisecond
)

// backlogMonitor detects lines that arrive steadily but late, since they wait in a proxy, in a router or for slow callbacks.
// The answer to a ping waits there too. Its clock omits the time by which a read outlasts its timeout, so a stall of an idle
// process is no backlog. It does no I/O.
type backlogMonitor struct {
	now, lastPingTime time.Duration
	unpingedBytes     int
	pings             []timedPing // the unanswered ones, the oldest first
	// delayBound is the last ping's round trip, plus the most by which the delay of lines can have grown since.
	delayBound time.Duration
	// hasBacklog lasts until a ping is answered in time, since the lines before that answer may be old.
	hasBacklog bool
	// latePingCount is how many of pings must be answered before lines have not waited for time that the clock omits.
	latePingCount int
}

type timedPing struct {
	id            uint64
	time, timeout time.Duration
}

func (m *backlogMonitor) recordRead(waitTime time.Duration, byteCount int) {
	m.now, m.unpingedBytes = m.now+waitTime, m.unpingedBytes+byteCount
}

func (m *backlogMonitor) recordBusyTime(busyTime, maxDelay time.Duration) {
	m.now, m.delayBound = m.now+busyTime, m.delayBound+busyTime
	m.hasBacklog = m.hasBacklog || m.getRemainingTime(maxDelay+maxExcessDelay-m.delayBound) <= 0
}

func (m *backlogMonitor) areLinesLate() bool { return m.hasBacklog || m.latePingCount > 0 }

func (m *backlogMonitor) isPingDue() bool {
	if m.hasBacklog {
		return len(m.pings) == 0
	}
	mayBeLate := m.delayBound >= minPingedDelay && len(m.pings) == 0
	return (mayBeLate || m.unpingedBytes >= minPingedBytes) && m.now-m.lastPingTime >= minTimedPingInterval
}

// recordPing takes the ping's id, or a lower one that is above those of earlier pings, and the time since the last line.
func (m *backlogMonitor) recordPing(id uint64, lineWaitTime, maxDelay time.Duration) {
	bound := m.delayBound + lineWaitTime
	if len(m.pings) > 0 { // the timeout matters only once the previous ping is answered, which lowers the bound
		bound = m.now - m.lastPingTime
	}
	timeout := min(max(maxDelay+maxExcessDelay-bound, probeDelay), maxDelay)
	m.pings, m.lastPingTime, m.unpingedBytes = append(m.pings, timedPing{id, m.now, timeout}), m.now, 0
}

// getRemainingTime returns the time until an unanswered ping is overdue, or limit if that is less.
func (m *backlogMonitor) getRemainingTime(limit time.Duration) time.Duration {
	for _, ping := range m.pings {
		limit = min(limit, ping.time+ping.timeout-m.now)
	}
	return limit
}

// recordPong takes the id that the answer to a ping repeats.
func (m *backlogMonitor) recordPong(id uint64, maxDelay time.Duration) {
	for len(m.pings) > 0 && m.pings[0].id <= id {
		m.delayBound = m.now - m.pings[0].time
		m.hasBacklog, m.pings = m.delayBound >= maxDelay, m.pings[1:]
		m.latePingCount = max(m.latePingCount-1, 0)
	}
}
