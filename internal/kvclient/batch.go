package kvclient

import (
	"time"

	"github.com/readset/readset/internal/batching"
	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	// maxDeferredBytes is the size above which a message is worth a write of its own.
	maxDeferredBytes = 16 << 10
	// leadDivisor gives the share of the interval by which a batch leaves early, besides the round trip.
	leadDivisor = 8
	// frameWaitDivisor gives the share of the interval for which a frame waits for those of the other nodes.
	frameWaitDivisor = 8
)

// batch holds the messages that a busy node would keep until its next batch anyway. Sending them just
// before it takes one write and one wake-up per node, instead of one per message.
type batch struct {
	schedule     batching.Schedule // its Interval is 0 until a frame has named one
	messages     []outgoingMessage
	prepareCount int
	timer        host.Timer // while a batch is pending
	// lastFrameTime is when a busy node last sent a frame.
	lastFrameTime time.Duration
	frameTimer    host.Timer // while an update waits for more frames
}

// GetBatchDelay implements kv.Store.
func (c *Client) GetBatchDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b, now := &c.batch, c.host.Now()
	if b.schedule.Interval == 0 || now-b.lastFrameTime > silenceTimeout {
		return 0
	}
	return b.getSendTime(now) - now
}

func (b *batch) getSendTime(now time.Duration) time.Duration {
	if next := b.schedule.GetNextTime(); next > now {
		return next
	}
	return b.schedule.GetTimeAfter(now)
}

func (b *batch) observeFrame(frame *wire.FeedFrame, now time.Duration) {
	if frame.BatchIntervalMicros > 0 {
		b.schedule.Interval, b.lastFrameTime = time.Duration(frame.BatchIntervalMicros)*time.Microsecond, now
		b.schedule.ObserveClock(frame.OracleClockMicros, now)
	}
}

// awaitBatchFrames reports whether the pending update waits briefly for a busy node that is a batch behind
// the others. Most queries need that frame too, and one update per batch costs less than one per node.
func (c *Client) awaitBatchFrames() bool {
	b, f := &c.batch, c.follower
	lowest, highest := maxTimestamp, kv.Timestamp(0)
	for _, stream := range f.streams {
		if stream.isPeriodic && stream.isReachable && len(stream.routes) > 0 {
			timestamp := f.table.sources[stream.index].timestamp
			lowest, highest = min(lowest, timestamp), max(highest, timestamp)
		}
	}
	isWaiting := f.hasUpdate && highest > lowest && highest-lowest > kv.Timestamp(b.schedule.Interval.Microseconds()/2)
	switch {
	case !isWaiting && b.frameTimer != nil:
		b.frameTimer.Stop()
		b.frameTimer = nil
	case isWaiting && b.frameTimer == nil:
		var timer host.Timer
		timer = c.host.AfterFunc(b.schedule.Interval/frameWaitDivisor, func() {
			c.mutex.Lock()
			defer c.unlockAndFlush()
			if b.frameTimer == timer {
				b.frameTimer = nil
				c.startDelivery()
			}
		})
		b.frameTimer = timer
	}
	return isWaiting
}

func (c *Client) isBatching(address string) bool {
	stream := c.follower.streamsByAddress[address]
	return stream != nil && stream.isPeriodic
}

// deferMessage reports whether it has kept the message for the next batch.
func (c *Client) deferMessage(outgoing outgoingMessage) bool {
	b, isPrepare := &c.batch, outgoing.message.GetPrepare() != nil
	if !isPrepare && outgoing.message.GetResolve().GetCommitTimestamp() == 0 || !c.isBatching(outgoing.address) || outgoing.message.SizeVT() > maxDeferredBytes {
		return false
	}
	b.messages = append(b.messages, outgoing)
	if isPrepare {
		b.prepareCount++
	}
	if now := c.host.Now(); b.prepareCount >= b.schedule.GetEarlySize(now) {
		c.queueBatch(now)
	} else {
		c.scheduleBatch(now)
	}
	return true
}

// flushOracle leaves a request to a busy oracle for the batch, so that later callers can join it.
func (c *Client) flushOracle(now time.Duration) {
	if !c.isBatching(c.oracle.GetLeaderAddress()) {
		c.oracle.Flush(now)
	} else if c.oracle.GetPendingCount() > 0 {
		c.scheduleBatch(now)
	}
}

func (c *Client) scheduleBatch(now time.Duration) {
	b := &c.batch
	if b.timer != nil {
		return
	}
	b.schedule.Lead = b.schedule.Interval/leadDivisor + c.mesh.GetRoundTripTime()
	var timer host.Timer
	timer = c.host.AfterFunc(b.getSendTime(now)-now, func() {
		c.mutex.Lock()
		defer c.unlockAndFlush()
		if b.timer == timer && !c.isClosed {
			c.queueBatch(c.host.Now())
		}
	})
	b.timer = timer
}

// queueBatch moves the deferred messages to the outbox.
func (c *Client) queueBatch(now time.Duration) {
	b := &c.batch
	if b.timer != nil {
		b.timer.Stop()
	}
	b.schedule.Start(b.prepareCount, now)
	c.outbox = append(c.outbox, b.messages...)
	clear(b.messages)
	b.messages, b.prepareCount, b.timer = b.messages[:0], 0, nil
	c.oracle.Flush(now)
}
