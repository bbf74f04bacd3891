package storage

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/wire"
)

const (
	// readWaitTimeout ends a read's wait for confirmation, locks or a task.
	readWaitTimeout     = time.Second
	maxWaitingReadCount = 1 << 14
	maxReadTaskCount    = 8
	maxReadsPerTask     = 64
	maxReadReplyBytes   = 1 << 20
)

// readPool holds the reads that cannot run yet.
type readPool struct {
	waiting   []*pendingRead
	taskCount int
	isChanged bool // some may be able to run
}

type pendingRead struct {
	leader   *leader
	to       requester
	request  *wire.Read
	deadline time.Duration
	// ranges is the prefix of the request that no lock blocks, each clipped before its first locked key.
	ranges []kv.ReadRange
}

func (l *leader) receiveRead(to requester, request *wire.Read) {
	n := l.node
	isEmpty := func(r *wire.ReadRange) bool { return isEmptyRange(r.GetSpan().ToKV()) }
	switch {
	case len(request.Ranges) == 0 || slices.ContainsFunc(request.Ranges, isEmpty):
		n.replyFailure(to, wire.NewFailure(wire.Failure_INVALID, "a read has no range, or an empty one"))
	case len(n.reads.waiting) >= maxWaitingReadCount:
		n.replyFailure(to, wire.NewFailure(wire.Failure_OVERLOADED, "the limit of %d waiting reads is reached", maxWaitingReadCount))
	default:
		n.observeStamp(request.Stamp.ToKV())
		if !l.isClosed(request.Stamp.GetTimestamp()) {
			n.requestRound(request.Stamp.ToKV())
		}
		n.reads.waiting = append(n.reads.waiting, &pendingRead{leader: l, to: to, request: request, deadline: n.now + readWaitTimeout})
		n.retryReads()
	}
}

func (n *Node) retryReads() { n.reads.isChanged = true }

// flushReads starts the reads that can run, and fails those that never will.
func (n *Node) flushReads() {
	if !n.reads.isChanged {
		return
	}
	n.reads.isChanged = false
	var batch []*pendingRead
	n.reads.waiting = slices.DeleteFunc(n.reads.waiting, func(read *pendingRead) bool {
		isFull := n.reads.taskCount == maxReadTaskCount
		if isFull && n.now <= read.deadline {
			return false
		}
		if failure := read.check(); failure != nil {
			n.replyFailure(read.to, failure)
			return true
		}
		if isFull || !read.clipRanges() {
			return false
		}
		if batch = append(batch, read); len(batch) == maxReadsPerTask {
			n.startReadTask(batch)
			batch = nil
		}
		return true
	})
	if len(batch) > 0 {
		n.startReadTask(batch)
	}
}

func (r *pendingRead) check() *wire.Failure {
	l, timestamp := r.leader, r.request.Stamp.GetTimestamp()
	isOutside := func(readRange *wire.ReadRange) bool { return !l.state.Region.GetSpan().Covers(readRange.Span.ToKV()) }
	switch {
	case !l.isCurrent():
		return l.newNotLeaderFailure()
	case slices.ContainsFunc(r.request.Ranges, isOutside):
		return wire.NewFailure(wire.Failure_WRONG_REGION, "region %d no longer contains all ranges of the read", l.regionID)
	case timestamp < l.state.Floors.GetVersion():
		return wire.NewFailure(wire.Failure_SNAPSHOT_TOO_OLD, "timestamp %d is below floor %d of region %d", timestamp, l.state.Floors.Version, l.regionID)
	case l.node.now > r.deadline:
		return wire.NewFailure(wire.Failure_UNAVAILABLE, "a read in region %d waited %v for a lock or a quorum", l.regionID, readWaitTimeout)
	}
	return nil
}

// clipRanges sets ranges, and reports whether any can be read.
func (r *pendingRead) clipRanges() bool {
	l, timestamp := r.leader, r.request.Stamp.GetTimestamp()
	if !l.isClosed(timestamp) {
		return false
	}
	r.ranges = r.ranges[:0]
	for _, requested := range r.request.Ranges {
		clipped := kv.ReadRange{Span: requested.Span.ToKV(), Reverse: requested.Reverse, Limit: int(requested.Limit)}
		isBlocked := func(t *transaction) bool { return t.Blocks(timestamp) && !t.ClipRead(&clipped) }
		if l.split.blocks(timestamp) && l.split.leavingSpan.Overlaps(clipped.Span) || slices.ContainsFunc(l.transactions, isBlocked) {
			break
		}
		r.ranges = append(r.ranges, clipped)
	}
	return len(r.ranges) > 0
}

// startReadTask reads a snapshot taken now, so that later collection or removal cannot affect it.
func (n *Node) startReadTask(batch []*pendingRead) {
	n.reads.taskCount++
	n.metrics.readCount.Add(float64(len(batch)))
	snapshot, clusterID := n.disk.Flush().NewSnapshot(), n.info.ClusterId
	n.startTask(func() func() {
		var err error
		var replies []*wire.Message
		for index, read := range batch {
			var results []kv.ReadResult
			if results, err = mvcc.ReadAll(snapshot, read.request.Stamp.GetTimestamp(), read.ranges, maxReadReplyBytes); err != nil {
				break
			}
			reply := &wire.Message{RequestId: read.to.requestID, ClusterId: clusterID, Body: &wire.Message_ReadReply{ReadReply: read.newReply(results)}}
			replies = append(replies, reply)
			if index+1 == len(batch) || batch[index+1].to.address != read.to.address {
				n.sendEnvelopes(read.to.address, replies)
				replies = nil
			}
		}
		err = errors.Join(err, snapshot.Close())
		return func() {
			disk.Check(err)
			n.reads.taskCount--
			n.retryReads()
		}
	})
}

func (r *pendingRead) newReply(results []kv.ReadResult) *wire.ReadReply {
	reply := &wire.ReadReply{Results: make([]*wire.ReadResult, len(results))}
	for index, result := range results {
		converted := &wire.ReadResult{ResumeKey: result.ResumeKey, Pairs: make([]*wire.Pair, len(result.Pairs))}
		pairs := make([]wire.Pair, len(result.Pairs))
		for pairIndex, pair := range result.Pairs {
			pairs[pairIndex].Key, pairs[pairIndex].Value = pair.Key, pair.Value
			converted.Pairs[pairIndex] = &pairs[pairIndex]
		}
		switch clipped, requested := r.ranges[index].Span, r.request.Ranges[index].Span; {
		case result.ResumeKey != nil:
		case !bytes.Equal(clipped.Start, requested.Start):
			converted.ResumeKey = clipped.Start
		case !bytes.Equal(clipped.End, requested.End):
			converted.ResumeKey = clipped.End
		}
		reply.Results[index] = converted
	}
	return reply
}
