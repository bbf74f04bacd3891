package client

import (
	"math"
	"slices"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/protocol"
)

// callback is a function to run, or else a subscription whose onUpdate may be due.
type callback struct {
	run          func()
	subscription *Subscription
}

// callbackQueue separates the application's callbacks from the reading of the socket, so that a slow one delays no renewal of
// the lease. A goroutine exists only while the queue is not empty. Client.mutex guards it.
type callbackQueue struct {
	fifo.Queue[callback]
	isRunning bool
	// checkedCount callbacks at the front need no Stale update ahead of their turn.
	checkedCount int
}

// pendingUpdate is an update that onUpdate has yet to get.
type pendingUpdate struct {
	Update
	arrivalTime int64
	// previousExpiry is the time from which the value that this update replaces is stale.
	previousExpiry int64
	// followsLapse means that this value was stale when the update arrived, even if the update confirms it.
	followsLapse bool
}

// queueCallback requires the mutex.
func (c *Client) queueCallback(next callback) { c.pushCallback(&c.callbacks, next) }

// queueRetryDecision runs decide apart from the other callbacks, one of which may be waiting for the call. It requires the mutex.
func (c *Client) queueRetryDecision(decide func()) {
	c.pushCallback(&c.retryDecisions, callback{run: decide})
}

func (c *Client) pushCallback(queue *callbackQueue, next callback) {
	queue.Push(next)
	if !queue.isRunning {
		queue.isRunning = true
		go c.runCallbacks(queue)
	}
}

func (c *Client) runCallbacks(queue *callbackQueue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for queue.GetLength() > 0 {
		now := c.clock.readMillis()
		if late := queue.findExpired(now); late != nil {
			late.deliverUpdate(late.newStaleUpdate())
			continue
		}
		next := queue.Pop()
		queue.checkedCount = max(0, queue.checkedCount-1)
		if next.subscription != nil {
			next.subscription.deliverNext(now)
			continue
		}
		c.mutex.Unlock()
		next.run()
		c.mutex.Lock()
	}
	queue.isRunning = false
}

// findExpired returns a subscription that has become stale while its update waits, or nil. Such updates expire in the order of
// the queue.
func (q *callbackQueue) findExpired(now int64) *Subscription {
	for ; q.checkedCount < q.GetLength(); q.checkedCount++ {
		s := q.GetElements()[q.checkedCount].subscription
		if q.checkedCount == 0 || s == nil || !s.isReportedCurrent() || s.getDeliveredExpiry() == math.MaxInt64 {
			continue
		}
		if now >= s.getDeliveredExpiry() {
			return s
		}
		break
	}
	return nil
}

func (s *Subscription) queueUpdate(update Update, previousExpiry int64) {
	now, previousCount := s.client.clock.readMillis(), len(s.pending)
	followsLapse := now >= previousExpiry
	if update.Kind == Unchanged {
		previousExpiry = math.MaxInt64
	}
	s.pending = append(s.pending, pendingUpdate{update, now, previousExpiry, followsLapse})
	s.skipReplacedUpdates(now)
	if len(s.pending) > previousCount {
		s.client.queueCallback(callback{subscription: s})
	}
}

// skipReplacedUpdates drops the updates before the newest label once callbacks have fallen behind, which bounds their number and age.
func (s *Subscription) skipReplacedUpdates(now int64) {
	index := len(s.pending) - 1
	for index > 0 && !s.pending[index].Kind.hasLabel() {
		index--
	}
	if index <= 0 || now-s.pending[0].arrivalTime < s.client.options.MaxStaleness.Milliseconds()/10 {
		return
	}
	newest := &s.pending[index]
	for _, replaced := range s.pending[:index] {
		newest.arrivalTime, newest.previousExpiry = min(newest.arrivalTime, replaced.arrivalTime), min(newest.previousExpiry, replaced.previousExpiry)
		newest.followsLapse = newest.followsLapse || replaced.followsLapse
		if newest.Kind == Unchanged && replaced.Kind == Changed {
			newest.Kind = Changed
		}
	}
	s.pending = slices.Delete(s.pending, 0, index)
}

// getDeliveredExpiry returns the time from which waiting updates make the value that onUpdate has got stale.
func (s *Subscription) getDeliveredExpiry() int64 {
	expiry := int64(math.MaxInt64)
	for index := range s.pending {
		expiry = min(expiry, s.pending[index].previousExpiry)
	}
	return expiry
}

func (s *Subscription) isReportedCurrent() bool { return s.delivered.Kind.hasLabel() }

func (s *Subscription) newStaleUpdate() Update {
	return Update{Kind: Stale, Timestamp: s.delivered.Timestamp, Value: s.delivered.Value}
}

// deliverNext passes onUpdate the oldest waiting update, or else brings it up to date with IsStale.
func (s *Subscription) deliverNext(now int64) {
	switch {
	case len(s.pending) > 0 && s.isReportedCurrent() && (s.pending[0].followsLapse || now >= s.getDeliveredExpiry()):
		// In a process that has stalled, the update can precede the lease's timer.
		s.deliverUpdate(s.newStaleUpdate())
		s.deliverNext(s.client.clock.readMillis())
	case len(s.pending) > 0:
		s.skipReplacedUpdates(now)
		update := s.pending[0].Update
		s.pending = slices.Delete(s.pending, 0, 1)
		if s.isLeased && len(s.pending) == 0 && s.isStaleAt(now) {
			s.client.queueCallback(callback{subscription: s})
		}
		if update.Kind != Stale || update.Err != nil || s.delivered.Kind != Stale {
			s.deliverUpdate(update)
		}
	case !s.isLeased:
	case s.isStaleAt(now) && s.isReportedCurrent():
		s.deliverUpdate(s.newStaleUpdate())
	case !s.isStaleAt(now) && !s.isReportedCurrent() && !s.awaitsLabel: // only a label ends Stale, and the server knows nothing of a lapse
		s.awaitsLabel = true
		s.client.send(&protocol.Request{Type: protocol.TypeAdvance, ID: s.id, Timestamp: s.timestamp + 1})
	}
}

// deliverUpdate releases Client.mutex during the callback.
func (s *Subscription) deliverUpdate(update Update) {
	s.delivered = update
	s.client.mutex.Unlock()
	s.onUpdate(update)
	s.client.mutex.Lock()
	s.handledTimestamp = update.Timestamp
	s.waiters = slices.DeleteFunc(s.waiters, func(waiting waiter) bool {
		if waiting.timestamp <= update.Timestamp {
			waiting.done <- nil
		}
		return waiting.timestamp <= update.Timestamp
	})
	if update.Kind == Ended {
		s.remove(update.Err)
	}
}
