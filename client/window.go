package client

import (
	"container/list"
	"time"

	"github.com/readset/readset/internal/protocol"
)

const (
	// minWindowSize leaves a slot to other requests beside one that is always refused, such as a very large one.
	minWindowSize = 2
	// windowGrowth is what an answer adds to a window. A refusal takes a whole slot, so a client with a backlog gets one refusal
	// for four answers.
	windowGrowth = 0.25
	// maxAdmissionWait is the longest that a server lets a request wait to start. An attempt that it has not refused by then is
	// slow for another reason, such as a region without a majority.
	maxAdmissionWait       = 3 * time.Second
	windowDoublingInterval = time.Second
)

// requestWindow bounds the attempts of the queries, or of the mutations, of a Client that has been refused for overload. The
// server's work of refusing then does not grow with the client's backlog. An attempt needs a slot. The number of slots is
// unlimited until a refusal, and again from the first answer that finds no request waiting. Slow attempts hold their slots
// without an answer, so the number also doubles at intervals once the refusals have stopped. Client.mutex guards it.
// See journal/overload.md.
type requestWindow struct {
	lastRefusal   *Error // nil while size does not apply
	size          float64
	usedCount     int
	waiting       list.List   // of *request, in the order in which they get a slot
	doublingTimer *time.Timer // set while size applies
}

func (c *Client) getWindow(pending *request) *requestWindow {
	if pending.line.Type == protocol.TypeMutation {
		return &c.mutationWindow
	}
	return &c.queryWindow
}

func (w *requestWindow) hasFreeSlot() bool {
	return w.lastRefusal == nil || float64(w.usedCount+1) <= w.size
}

func (w *requestWindow) removeLimit() {
	if w.lastRefusal != nil {
		w.doublingTimer.Stop()
		w.lastRefusal, w.doublingTimer = nil, nil
	}
}

// acquireSlot reports whether pending has a slot. Otherwise pending is sent once it gets one.
func (c *Client) acquireSlot(pending *request) bool {
	window := c.getWindow(pending)
	switch {
	case pending.hasSlot || pending.waitingElement != nil:
	case window.hasFreeSlot():
		pending.hasSlot, window.usedCount = true, window.usedCount+1
	default:
		pending.waitingElement = window.waiting.PushBack(pending)
		if pending.failureCount == 0 && c.options.ShouldRetry != nil {
			refusal := window.lastRefusal
			c.queueRetryDecision(func() { c.shedWaitingRequest(pending, refusal) })
		}
	}
	return pending.hasSlot
}

// shedWaitingRequest lets Options.ShouldRetry decline a request that waits because of the refusal of another.
func (c *Client) shedWaitingRequest(pending *request, refusal *Error) {
	if c.options.ShouldRetry(pending.line.Function, refusal) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending.waitingElement != nil && !pending.isInDoubt {
		c.finishRequest(pending, Result{}, pending.describeAbort(refusal))
	}
}

// releaseSlot ends the slot of pending or its wait for one, and sends the requests that then have a slot.
func (c *Client) releaseSlot(pending *request) {
	window := c.getWindow(pending)
	if pending.hasSlot {
		pending.hasSlot, window.usedCount = false, window.usedCount-1
	}
	if pending.waitingElement != nil {
		window.waiting.Remove(pending.waitingElement)
		pending.waitingElement = nil
	}
	c.sendWaitingRequests(window)
}

func (c *Client) sendWaitingRequests(window *requestWindow) {
	for window.waiting.Len() > 0 && window.hasFreeSlot() {
		next := window.waiting.Remove(window.waiting.Front()).(*request)
		next.waitingElement, next.hasSlot, window.usedCount = nil, true, window.usedCount+1
		c.sendRequest(next)
	}
}

// growWindow follows each answer but a refusal for overload.
func (c *Client) growWindow(answered *request) {
	window := c.getWindow(answered)
	window.size += windowGrowth
	if window.waiting.Len() == 0 {
		window.removeLimit()
	}
	c.releaseSlot(answered)
}

// shrinkWindow removes the slot of a request that is retried after a refusal for overload. In a window of minWindowSize the
// request keeps that slot until its retry instead, so that the server's delay paces the whole backlog.
func (c *Client) shrinkWindow(refused *request, refusal *Error, retryDelay time.Duration) {
	window := c.getWindow(refused)
	size := float64(window.usedCount)
	if window.lastRefusal != nil {
		size = min(size, window.size)
		window.doublingTimer.Stop()
	}
	window.lastRefusal, window.size = refusal, max(minWindowSize, size-1)
	c.scheduleDoubling(window, retryDelay+maxAdmissionWait)
	if float64(window.usedCount) > window.size {
		c.releaseSlot(refused)
	}
}

func (c *Client) scheduleDoubling(window *requestWindow, delay time.Duration) {
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if window.doublingTimer == timer { // otherwise it was stopped during the wait for the mutex
			c.doubleWindow(window)
		}
	})
	window.doublingTimer = timer
}

func (c *Client) doubleWindow(window *requestWindow) {
	switch {
	case c.lifetime.Err() != nil:
	case c.getOpenConnection() == nil: // no refusal can arrive
		c.scheduleDoubling(window, maxAdmissionWait)
	case window.waiting.Len() == 0:
		window.removeLimit()
	default:
		window.size *= 2
		c.scheduleDoubling(window, windowDoublingInterval)
		c.sendWaitingRequests(window)
	}
}
