package kvclient

import (
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// maxRangesPerTriedRead bounds the time for which one job of a storage node, and then its answer, delay other work.
const maxRangesPerTriedRead = 256

// triedRead is one Read message of a TryRead call.
type triedRead struct {
	ranges    []kv.ReadRange // of the call
	indexes   []int          // of the ranges in the message
	route     *route         // nil for the ranges without a leader
	lossCount uint64         // of the route's node
	deadline  time.Duration
	done      kv.ReadCallback
	answer    *wire.ReadReply // nil if the read has failed
}

// triedReads holds the messages of TryRead by their request ids, and then until their callbacks are called.
type triedReads struct {
	pending  map[uint64]*triedRead
	finished []*triedRead
}

// TryRead implements kv.Store.
func (c *Client) TryRead(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration, done kv.ReadCallback) {
	c.metrics.readRanges.Add(float64(len(ranges)))
	var reads []*triedRead
	readsByRoute, deadline := map[*route]*triedRead{}, c.host.Now()+timeout
	c.mutex.Lock()
	c.requireRoutes()
	for index, readRange := range ranges {
		var leader *route
		if hasKeys(readRange.Span) && !c.isClosed {
			leader = c.table.findScanLeader(readRange)
		}
		read := readsByRoute[leader]
		if read == nil || len(read.indexes) == maxRangesPerTriedRead {
			read = &triedRead{ranges: ranges, route: leader, deadline: deadline, done: done}
			readsByRoute[leader], reads = read, append(reads, read)
		}
		read.indexes = append(read.indexes, index)
	}
	firstID := c.lastRequestID.Add(uint64(len(reads))) - uint64(len(reads)) + 1
	for index, read := range reads {
		if read.route != nil {
			read.lossCount, c.tried.pending[firstID+uint64(index)] = read.route.node.lossCount, read
		}
	}
	clusterID, confirmation := c.clusterID, c.clock.GetRequiredConfirmation(at.Timestamp)
	c.mutex.Unlock()

	stamp := wire.NewStamp(at)
	for index, read := range reads {
		if read.route == nil {
			done(read.indexes, nil)
			continue
		}
		body := &wire.Read{RegionId: read.route.Region.Id, Stamp: stamp, RequiredConfirmation: confirmation, Ranges: make([]*wire.ReadRange, len(read.indexes))}
		for messageIndex, rangeIndex := range read.indexes {
			body.Ranges[messageIndex] = newReadRange(ranges[rangeIndex], read.route.Region)
		}
		c.outbox.Queue(read.route.node.address, &wire.Message{RequestId: firstID + uint64(index), ClusterId: clusterID, Body: &wire.Message_Read{Read: body}})
	}
}

// receiveAnswer reports whether answer belongs to a tried read.
func (t *triedReads) receiveAnswer(answer *wire.Message) bool {
	read := t.pending[answer.RequestId]
	if read != nil {
		delete(t.pending, answer.RequestId)
		read.answer, t.finished = answer.GetReadReply(), append(t.finished, read)
	}
	return read != nil
}

// expire fails the reads whose deadline is at or before now, or whose leader may have failed.
func (t *triedReads) expire(now time.Duration) {
	for _, id := range slices.Sorted(maps.Keys(t.pending)) {
		if read := t.pending[id]; now >= read.deadline || !read.route.isUsable() || read.route.node.lossCount != read.lossCount {
			delete(t.pending, id)
			t.finished = append(t.finished, read)
		}
	}
}

// takeFinished returns the reads that have finished since its last call. The caller calls report on each, without the mutex.
func (t *triedReads) takeFinished() (finished []*triedRead) {
	finished, t.finished = t.finished, nil
	return finished
}

func (r *triedRead) report() {
	answers := r.answer.GetResults()
	results := make([]kv.ReadResult, min(len(answers), len(r.indexes)))
	for index := range results {
		results[index] = convertResult(answers[index], r.ranges[r.indexes[index]], r.route.Region)
	}
	r.done(r.indexes, results)
}
