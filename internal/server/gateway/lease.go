package gateway

import (
	"cmp"
	"net/url"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
)

// lease decides what a subscriber tells its client about freshness: the time through which the values that the client has got
// are complete, and the subscriptions that are excluded as stale. It does no I/O, and the subscriber's lock guards it.
// See journal/freshness-lease.md.
type lease struct {
	maxStaleness time.Duration // 0 if the client has asked for no lease
	startTime    time.Duration // time 0 on the wire
	delay        time.Duration // of messages, as the client has reported it
	// renewalTime is when completeTime was last computed.
	renewalTime, completeTime time.Duration
	isRenewalDue              bool
	// isUniform means that no subscription needs a label, and each leased one is a single query that has had a result. Only an
	// unsent update or a hold of the scheduler can then keep a subscription behind the scheduler's progress.
	isUniform bool
}

func newLease(parameters url.Values, now time.Duration) (lease, *function.Error) {
	maxStaleness, err := protocol.ParseMaxStaleness(parameters)
	if err != nil {
		return lease{}, newInvalidRequest("%v", err)
	}
	return lease{maxStaleness: maxStaleness, startTime: now, isRenewalDue: true}, nil
}

func (l *lease) isRequested() bool { return l.maxStaleness != 0 }

// scaleTimeout takes a timeout for protocol.DefaultMaxStaleness.
func (l *lease) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout / time.Duration(protocol.DefaultMaxStaleness.Milliseconds()) * time.Duration(cmp.Or(l.maxStaleness, protocol.DefaultMaxStaleness).Milliseconds())
}

func (g *Gateway) getHeartbeatInterval(l *lease) time.Duration {
	if l.isRequested() {
		return l.scaleTimeout(g.timeouts.Heartbeat)
	}
	return cmp.Or(g.config.HeartbeatInterval, g.timeouts.Heartbeat)
}

// getDuration returns the time after completeTime from which a renewal would arrive too late.
func (l *lease) getDuration() time.Duration { return max(l.maxStaleness-l.delay, l.maxStaleness/4) }

// getMaxLag returns the lag from which a subscription is marked stale, so that it does not end the lease of the others.
func (l *lease) getMaxLag() time.Duration { return l.getDuration() * 3 / 4 }

// getHeartbeatTime returns when the next heartbeat is due. That is before interval has passed if the lease would end first, unless
// delay is too long for any rate of renewals. They would then only keep a congested link congested.
func (l *lease) getHeartbeatTime(lastWriteTime, interval time.Duration) time.Duration {
	if !l.isRequested() || l.getDuration() > l.maxStaleness-l.delay || l.completeTime+l.getDuration() <= l.renewalTime {
		return lastWriteTime + interval
	}
	return min(lastWriteTime+interval, max(l.completeTime+l.getDuration()*7/8, l.renewalTime+interval/4))
}

// needsRenewal reports whether a message ends with a renewal.
func (l *lease) needsRenewal(now time.Duration) bool {
	return l.isRequested() && (l.isRenewalDue || now-l.renewalTime >= l.getDuration()/5)
}

func (l *lease) newRenewal(now time.Duration) protocol.Response {
	return protocol.NewRenewal(now-l.startTime, l.completeTime-l.startTime)
}

// renew passes emit a stale notice for each subscription that lags too far, and then a renewal.
func (l *lease) renew(now time.Duration, progress *scheduler.Progress, subscriptions map[uint64]*subscription, emit func(protocol.Response)) {
	minTime, previousTime := now-l.getMaxLag(), l.completeTime
	l.renewalTime, l.completeTime, l.isRenewalDue, l.isUniform = now, progress.Time, false, true
	for _, s := range subscriptions {
		if !s.isLeased && !s.needsLabel {
			continue
		}
		if s.isLeased {
			s.completeTime = max(s.completeTime, previousTime) // extend does not update it
		}
		s.updateCompleteTime(progress)
		switch isTimely := s.completeTime >= minTime; {
		case s.needsLabel && isTimely && s.binding.handle != nil:
			s.needsLabel = false
			s.binding.handle.Advance()
		case s.needsLabel:
		case isTimely || progress.Time < minTime: // while the whole server lags, the lease ends without notices
			l.completeTime = min(l.completeTime, s.completeTime)
		default:
			s.excludeFromLease()
			emit(protocol.Response{Type: protocol.TypeStale, ID: s.id})
		}
		l.isUniform = l.isUniform && s.isUniform()
	}
	emit(l.newRenewal(now))
}

// canExtend reports whether extend would leave the client most of its lease. A subscription that lags further may have to be
// excluded, or may not be under the lease at all.
func (l *lease) canExtend(now time.Duration, progress *scheduler.Progress, completeTime time.Duration) bool {
	return l.isUniform && (completeTime == progress.Time || completeTime >= now-l.getDuration()/4)
}

// extend is renew without the visit to each subscription, all of which are complete through completeTime. It requires
// canExtend, and no unsent update.
func (l *lease) extend(now, completeTime time.Duration) protocol.Response {
	l.renewalTime, l.completeTime, l.isRenewalDue = now, completeTime, false
	return l.newRenewal(now)
}

// admitUpdate follows slot.takeUpdate. A label puts s under the lease, so if s lags behind that, admitUpdate either passes emit
// a renewal that shortens the lease, or marks update stale.
func (l *lease) admitUpdate(g *Gateway, s *subscription, update *protocol.Response, emit func(protocol.Response)) {
	if update.Timestamp == 0 || !l.isRequested() {
		s.isLeased = false
		return
	}
	if s.isLeased {
		return
	}
	now, progress := g.getTime(), g.config.Scheduler.GetProgress()
	s.isLeased, s.needsLabel = true, false
	s.updateCompleteTime(progress)
	switch {
	case s.completeTime >= l.completeTime:
	case s.completeTime >= now-l.getMaxLag():
		l.completeTime, l.isRenewalDue = s.completeTime, true
		emit(l.newRenewal(now))
	default:
		s.excludeFromLease()
		update.IsStale = true
	}
	l.isUniform = l.isUniform && s.isUniform()
}

// leaseState is the part of a subscription that its subscriber's lease maintains.
type leaseState struct {
	// completeTime is the time through which the client's value is complete. It starts as the time of the request, which the
	// first label follows.
	completeTime time.Duration
	isLeased     bool // the client applies the lease to this subscription
	// needsLabel means that the lease has marked it stale. The scheduler does not know of that, and may owe it no label.
	needsLabel bool
}

// isUniform is lease.isUniform for one subscription.
func (s *subscription) isUniform() bool { return !s.needsLabel && !s.isGroup && s.binding.hasResult }

func (s *subscription) excludeFromLease() {
	s.isLeased, s.needsLabel, s.isStaleSent = false, true, true
}

func (s *subscription) updateCompleteTime(progress *scheduler.Progress) {
	hasUnsentChange := s.latestLabel > s.sentLabel && s.latest != s.sent || s.failure != nil || s.oversizedValue != nil
	if !hasUnsentChange && s.binding.hasResult && s.binding.handle != nil {
		s.completeTime = max(s.completeTime, s.binding.handle.GetCompleteTime(progress))
	}
	if s.completeTime < progress.Time {
		s.completeTime = max(s.completeTime, progress.GetLabelTime(s.sentLabel))
	}
}
