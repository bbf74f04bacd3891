package scheduler

import (
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	minFailureDelay = 250 * time.Millisecond
	maxFailureDelay = 10 * time.Second
)

type queryState uint8

const (
	idle       queryState = iota // the result is current, as far as the feed has reported
	parked                       // waiting for a frontier
	queued                       // waiting for a worker
	running                      // with a worker, until its result is delivered
	backingOff                   // waiting to retry a failed refresh
)

// schedule is the state machine that decides when a query is refreshed, and at which stamp. It has no lock, clock or I/O.
// After an event that leaves it in the state queued, its owner gives the query to the pool.
//
//	idle       -> queued                     raiseTarget
//	queued     -> running                    begin
//	running    -> parked                     park
//	running    -> idle or queued             finish
//	running    -> backingOff or queued       fail
//	parked     -> queued                     requeue, which also repeats a running attempt
//	backingOff -> queued                     restart
type schedule struct {
	state        queryState
	wasAborted   bool // since the last label, a run has read a span that was not resolved
	isProbing    bool // the next run does not wait for the frontiers of the read set
	wasOversized bool // since the last label; see oversizedBackoff
	failureCount int  // since the last label
	// class is the most urgent class in which a refresh was requested. isServed means that a refresh has begun since.
	class    batch.Class
	isServed bool
	// target is the stamp that the label has to reach. It is never below the label.
	target kv.Stamp
	// pinned is the lowest stamp of the next label. Unlike target it stays fixed while the query
	// waits, so that a frontier can reach it under constant writes.
	pinned kv.Stamp
	// minBackoffTimestamp is the target as of the last new member or deploy. A run that fails below it answers neither.
	minBackoffTimestamp kv.Timestamp
	pendingSince        time.Duration // when the query last left the state idle, or got a label
}

// attempt is what a schedule asks of one refresh.
type attempt struct {
	stamp        kv.Stamp
	class        batch.Class
	wasAborted   bool
	wasOversized bool
	isProbe      bool // the run starts even if the frontiers of the read set have not reached stamp
}

// raiseTarget makes the label reach stamp. It reports whether the query needs a queue entry in m.class. Of two entries,
// the later finds nothing to do.
func (m *schedule) raiseTarget(stamp kv.Stamp, class batch.Class, now time.Duration) bool {
	m.target = chooseNewer(m.target, stamp)
	switch {
	case m.state == idle:
		m.class, m.isServed, m.pendingSince = class, false, now
		m.restart()
		return true
	case m.isServed || class < m.class:
		needsEntry := m.state == queued && class != m.class
		m.class, m.isServed = class, false
		return needsEntry
	}
	return false
}

// getQueueClass returns the class of the next queue entry.
func (m *schedule) getQueueClass() batch.Class {
	if m.isProbing {
		return batch.Background
	}
	return m.class
}

// restart queues a refresh at the target.
func (m *schedule) restart() { m.state, m.pinned = queued, m.target }

// begin requires the state queued.
func (m *schedule) begin() attempt {
	started := attempt{stamp: m.pinned, class: m.class, wasAborted: m.wasAborted, wasOversized: m.wasOversized, isProbe: m.isProbing}
	m.state, m.isProbing, m.isServed = running, false, true
	return started
}

// park pins the stamp of an attempt that has to wait for a frontier. After a probe, the earlier wait continues instead.
func (m *schedule) park(interrupted attempt) {
	if !interrupted.isProbe {
		m.pinned, m.wasAborted = interrupted.stamp, interrupted.wasAborted
	}
	m.state, m.class, m.isServed = parked, min(m.class, interrupted.class), false
}

// requeue queues a refresh at the pinned stamp. isProbe means that the frontiers have not reached that stamp.
func (m *schedule) requeue(isProbe bool) { m.state, m.isProbing = queued, isProbe }

// recordLabel precedes the delivery of a result at label.
func (m *schedule) recordLabel(label kv.Stamp, now time.Duration) {
	m.target, m.pendingSince, m.failureCount, m.wasAborted, m.wasOversized = chooseNewer(m.target, label), now, 0, false, false
}

// finish follows the delivery of a result at label.
func (m *schedule) finish(label kv.Timestamp, hasWaitingMembers bool) {
	if m.target.Timestamp > label || hasWaitingMembers {
		m.restart()
	} else {
		m.state = idle
	}
}

// countFailure returns the backoff after a failure that subscribers are told of.
func (m *schedule) countFailure() time.Duration {
	m.failureCount++
	return min(minFailureDelay<<min(m.failureCount-1, 16), maxFailureDelay)
}

// fail follows a refresh that has failed at timestamp.
func (m *schedule) fail(timestamp kv.Timestamp) {
	if timestamp < m.minBackoffTimestamp {
		m.restart()
	} else {
		m.state = backingOff
	}
}
