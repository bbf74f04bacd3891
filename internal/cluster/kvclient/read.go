package kvclient

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// maxRangesPerRead bounds one message, most of which may have to be asked again.
	maxRangesPerRead = 2048
	// minReadResendDelay is how long a read goes unanswered before it is repeated. The delay doubles.
	minReadResendDelay = 200 * time.Millisecond
)

// reader is the state of one Read call.
type reader struct {
	*operation
	clock   *oracleclient.Clock
	feed    *feed
	stamp   *wire.Stamp
	ranges  []kv.ReadRange
	results []kv.ReadResult

	unsentIndexes []int // of ranges
	inFlight      []*regionRead
	retryTime     time.Duration
	lastProblem   string
	resultBytes   int
}

// regionRead is one Read message.
type regionRead struct {
	*request
	indexes     []int
	resendTime  time.Duration
	resendDelay time.Duration
}

// Read implements kv.Store.
func (c *Client) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if len(ranges) == 1 && ranges[0].IsImmutable {
		return c.readImmutable(at, ranges[0], timeout)
	}
	return c.readFromLeaders(at, ranges, timeout)
}

// readFromLeaders fails with errNoLeader instead of waiting for the leader of an immutable key.
func (c *Client) readFromLeaders(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	r := reader{clock: &c.clock, feed: c.feed, stamp: wire.NewStamp(at), ranges: ranges, results: make([]kv.ReadResult, len(ranges))}
	for index, readRange := range ranges {
		if hasKeys(readRange.Span) {
			r.unsentIndexes = append(r.unsentIndexes, index)
		}
	}
	c.metrics.readRanges.Add(float64(len(ranges)))
	r.operation = c.dispatcher.beginOperation(timeout)
	defer r.end()
	c.requireRoutes()
	for {
		if err := r.collectAnswers(); err != nil {
			return nil, err
		}
		if r.resultBytes >= kv.MinBytesBeforeSkip {
			r.skipUnsentRanges()
		}
		if len(r.unsentIndexes) == 0 && len(r.inFlight) == 0 {
			return r.results, nil
		}
		if len(r.inFlight) == 0 && ranges[0].IsImmutable && r.router.table.findScanLeader(ranges[0]) == nil {
			return nil, errNoLeader
		}
		wakeTime, wait := r.sendReads(), r.waitUntil
		if len(r.unsentIndexes) == 0 {
			wait = r.waitForAnswers
		}
		if !wait(wakeTime) {
			return nil, r.newTimeoutError(r.describeDelay())
		}
	}
}

func (r *reader) skipUnsentRanges() {
	r.unsentIndexes = slices.DeleteFunc(r.unsentIndexes, func(index int) bool {
		r.results[index].IsSkipped = r.ranges[index].CanSkip
		return r.ranges[index].CanSkip
	})
}

// hasKeys reports whether span contains a valid key.
func hasKeys(span kv.Span) bool {
	if span.IsPoint() {
		return kv.KeySpace.Contains(span.Start)
	}
	span = span.Intersect(kv.KeySpace)
	return bytes.Compare(span.Start, span.End) < 0
}

// sendReads sends what is due, and returns when it should be called again.
func (r *reader) sendReads() time.Duration {
	wakeTime := host.Forever
	if r.now >= r.retryTime {
		r.startReads()
	} else {
		wakeTime = r.retryTime
	}
	for _, read := range r.inFlight {
		if r.now >= read.resendTime {
			isRepeated := read.resendDelay > 0
			// An envelope that is arriving may be the answer, or precede it. A copy would only lengthen the link's queue.
			if !isRepeated || !r.mesh.IsReceiving(read.route.node.address) {
				read.sendToLeader(read.route)
				read.resendDelay = max(2*read.resendDelay, minReadResendDelay)
			}
			if isRepeated {
				r.feed.searchLocks(read.route.Region.GetSpan(), r.stamp.Timestamp, r.now)
			}
			read.resendTime = r.now + read.resendDelay
		}
		wakeTime = min(wakeTime, read.resendTime)
	}
	return wakeTime
}

// startReads groups the unsent ranges by region. Those without a leader stay unsent.
func (r *reader) startReads() {
	readsByRoute := map[*route]*regionRead{}
	r.unsentIndexes = slices.DeleteFunc(r.unsentIndexes, func(index int) bool {
		readRange := r.ranges[index]
		leader := r.router.table.findScanLeader(readRange)
		if leader == nil {
			return false
		}
		read := readsByRoute[leader]
		if read == nil || len(read.indexes) == maxRangesPerRead {
			body := &wire.Message_Read{Read: &wire.Read{RegionId: leader.Region.Id, Stamp: r.stamp, RequiredConfirmation: r.clock.GetRequiredConfirmation(r.stamp.Timestamp)}}
			read = &regionRead{request: r.newRequest(&wire.Message{Body: body})}
			read.route = leader
			readsByRoute[leader], r.inFlight = read, append(r.inFlight, read)
		}
		body := read.message.GetRead()
		read.indexes = append(read.indexes, index)
		body.Ranges = append(body.Ranges, newReadRange(readRange, leader.Region))
		return true
	})
}

// newReadRange returns the part of readRange in region.
func newReadRange(readRange kv.ReadRange, region *wire.Region) *wire.ReadRange {
	return &wire.ReadRange{
		Span:         wire.NewSpan(readRange.Span.Intersect(region.GetSpan())),
		Reverse:      readRange.Reverse,
		IgnoresLocks: readRange.IgnoresLocks, IncludesExpired: readRange.IncludesExpired, ExpiredAfter: readRange.ExpiredAfter,
		ChangesAfter: readRange.ChangesAfter, ResumeTimestamp: readRange.ResumeTimestamp,
		PartBytes: uint64(readRange.PartBytes), IsBackground: readRange.IsBackground,
		Limit: uint32(min(max(readRange.Limit, 0), 1<<30)),
	}
}

// collectAnswers stores the results that have arrived, and marks as unsent what must be asked again.
func (r *reader) collectAnswers() error {
	var err error
	r.inFlight = slices.DeleteFunc(r.inFlight, func(read *regionRead) bool {
		if read.answer == nil && !read.isProbablyLost() {
			return false
		}
		if failure := read.answer.GetFailure(); failure != nil && !isTransient(failure) {
			err = convertFailure(failure)
		} else if failure != nil {
			r.lastProblem = fmt.Sprintf("region %d: %s", read.route.Region.Id, failure.Message)
			r.retryTime = r.getRetryTime()
		}
		results := read.answer.GetReadReply().GetResults()
		answeredCount := min(len(results), len(read.indexes))
		for resultIndex, index := range read.indexes[:answeredCount] {
			r.results[index] = convertResult(results[resultIndex], r.ranges[index], read.route.Region)
			r.resultBytes += len(results[resultIndex].Pairs)
		}
		r.unsentIndexes = append(r.unsentIndexes, read.indexes[answeredCount:]...)
		read.abandon()
		return true
	})
	return err
}

// convertResult sets ResumeKey also if the range continues in another region.
func convertResult(result *wire.ReadResult, readRange kv.ReadRange, region *wire.Region) kv.ReadResult {
	converted := kv.ReadResult{Pairs: kv.PackedPairs(result.Pairs).Unpack(), LockedKeys: result.LockedKeys}
	converted.Timestamps, converted.ResumeTimestamp, converted.MaxRequestMillis = result.Timestamps, result.ResumeTimestamp, result.MaxRequestMillis
	if len(result.LockOwners) == len(result.LockedKeys) {
		for _, owner := range result.LockOwners {
			converted.LockOwners = append(converted.LockOwners, owner.ToKV())
		}
	}
	switch span := readRange.Span.Intersect(kv.KeySpace); {
	case len(result.ResumeKey) > 0:
		converted.ResumeKey = result.ResumeKey
	case span.IsPoint():
	case readRange.Reverse && bytes.Compare(span.Start, region.Start) < 0:
		converted.ResumeKey = region.Start
	case !readRange.Reverse && bytes.Compare(region.End, span.End) < 0:
		converted.ResumeKey = region.End
	}
	return converted
}

func (r *reader) describeDelay() string {
	for _, index := range r.unsentIndexes {
		if last := r.router.table.findScanStart(r.ranges[index]); !last.isUsable() {
			return describeLeaderless(last)
		}
	}
	if r.lastProblem == "" && len(r.inFlight) > 0 {
		return fmt.Sprintf("region %d did not answer a read", r.inFlight[0].route.Region.Id)
	}
	return r.lastProblem
}
