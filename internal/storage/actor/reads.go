package actor

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/txn"
)

const (
	// readWaitTimeout ends a read's wait for a confirmation or a lock.
	readWaitTimeout = time.Second
	// maxReadCount bounds the reads that wait in one region, and those of it that wait for a worker.
	maxReadCount = 1 << 14
	// A reply ends after the row that reaches a limit between these. See chooseReplyBytes.
	minReadReplyBytes, maxReadReplyBytes = 64 << 10, 1 << 20
	// maxQueuedReplyBytes is the largest reply that its job leaves in the outbox. One task sends those, and the jobs of all
	// workers would produce larger replies faster than that.
	maxQueuedReplyBytes = 64 << 10
	// maxChangesBytes bounds the commits in one reply.
	maxChangesBytes = 8 << 20
)

// pendingRead is a request that may have to wait for a confirmation, a lock, a split or a merge.
type pendingRead struct {
	to wire.Requester
	// attempt answers the request, or registers the result of leader.suspendRead.
	attempt      func()
	deadline     time.Duration // 0 until it has waited
	isDone       bool
	isBackground bool
}

// requestSet holds the reads in progress. It is safe for concurrent use.
type requestSet struct {
	mutex    sync.Mutex
	requests map[wire.Requester]struct{}
}

// add reports false if the set already has request.
func (s *requestSet) add(request wire.Requester) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requests == nil {
		s.requests = map[wire.Requester]struct{}{}
	}
	count := len(s.requests)
	s.requests[request] = struct{}{}
	return len(s.requests) > count
}

func (s *requestSet) remove(request wire.Requester) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.requests, request)
}

// startRead drops a copy of a read in progress, which its sender repeats for being slow.
func (l *leader) startRead(read *pendingRead, timestamp kv.Timestamp) {
	switch {
	case !l.activeReads.add(read.to):
	case len(l.reads) >= maxReadCount || l.table.ReadPool.GetLength(&l.readFlow) >= maxReadCount:
		l.finishRead(read, wire.NewFailure(wire.Failure_OVERLOADED, "the limit of %d waiting reads is reached", maxReadCount).ToMessage())
	case l.table.Clock.ObserveIfPlausible(timestamp):
		read.attempt()
	default:
		l.verifyTimestamp(read, timestamp)
	}
}

// verifyTimestamp suspends a read until a fresh stamp has shown whether the oracle can have issued timestamp.
func (l *leader) verifyTimestamp(read *pendingRead, timestamp kv.Timestamp) {
	if l.table.OracleClient.GetPendingCount() >= maxReadCount {
		l.finishRead(read, wire.NewFailure(wire.Failure_UNAVAILABLE, "region %d cannot verify timestamp %d without the oracle", l.regionID, timestamp).ToMessage())
		return
	}
	attempt, resume := read.attempt, l.suspendRead(read)
	read.attempt = func() {}
	l.table.OracleClient.RequestStamp(func(fresh kv.Stamp) {
		l.postIfLeading(func() {
			if timestamp > fresh.Timestamp {
				l.finishRead(read, wire.NewFailure(wire.Failure_INVALID, "timestamp %d is above %d, the newest that was issued", timestamp, fresh.Timestamp).ToMessage())
			}
			read.attempt = attempt
			resume()
		})
	})
}

// suspendRead returns the function that tries the read again.
func (l *leader) suspendRead(read *pendingRead) (resume func()) {
	if read.deadline == 0 {
		for len(l.reads) > 0 && l.reads[0].isDone {
			l.reads[0], l.reads = nil, l.reads[1:]
		}
		read.deadline, l.reads = l.now+readWaitTimeout, append(l.reads, read)
		l.WakeBy(read.deadline)
	}
	return func() {
		if !read.isDone {
			read.attempt()
		}
	}
}

func (l *leader) finishRead(read *pendingRead, answer *wire.Message) {
	if !read.isDone {
		read.isDone = true
		l.activeReads.remove(read.to)
		l.Reply(read.to, answer)
	}
}

func (l *leader) tickReads() {
	l.reads = slices.DeleteFunc(l.reads, func(read *pendingRead) bool {
		if !read.isDone && l.now >= read.deadline {
			if read.attempt(); !read.isDone {
				l.finishRead(read, wire.NewFailure(wire.Failure_UNAVAILABLE, "a read in region %d waited %v for a lock or a quorum", l.regionID, readWaitTimeout).ToMessage())
			}
		}
		return read.isDone
	})
	if len(l.reads) > 0 {
		l.WakeBy(l.reads[0].deadline)
	}
}

// checkSpan fails the read unless the region contains span.
func (l *leader) checkSpan(read *pendingRead, span kv.Span) bool {
	switch {
	case span.IsEmpty():
		l.finishRead(read, wire.NewFailure(wire.Failure_INVALID, "span %v is empty", span).ToMessage())
	case !l.state.Region.GetSpan().Covers(span):
		l.finishRead(read, wire.NewFailure(wire.Failure_WRONG_REGION, "region %d no longer contains %v", l.regionID, span).ToMessage())
	}
	return !read.isDone
}

// checkConfirmed suspends the read unless the leader is confirmed for timestamp.
func (l *leader) checkConfirmed(read *pendingRead, timestamp kv.Timestamp) bool {
	isConfirmed := l.closed.IsConfirmed(timestamp)
	if !isConfirmed {
		l.closed.Await(timestamp, l.suspendRead(read))
	}
	return isConfirmed
}

func (l *leader) receiveRead(to wire.Requester, request *wire.Read) {
	read := &pendingRead{to: to, isBackground: len(request.GetRanges()) > 0 && request.Ranges[0].IsBackground}
	read.attempt = func() { l.tryRead(read, request) }
	l.startRead(read, max(request.GetStamp().GetTimestamp(), request.GetRequiredConfirmation()))
}

func (l *leader) tryRead(read *pendingRead, request *wire.Read) {
	timestamp := request.GetStamp().GetTimestamp()
	oldestTimestamp := timestamp
	for _, requested := range request.GetRanges() {
		if !l.checkSpan(read, requested.GetSpan().ToKV()) {
			return
		}
		oldestTimestamp = min(oldestTimestamp, cmp.Or(requested.ChangesAfter, timestamp))
	}
	if floor := l.state.Floors.GetVersion(); oldestTimestamp < floor {
		l.finishRead(read, wire.NewFailure(wire.Failure_SNAPSHOT_TOO_OLD, "timestamp %d is below floor %d of region %d", oldestTimestamp, floor, l.regionID).ToMessage())
		return
	}
	if !l.checkConfirmed(read, request.GetRequiredConfirmation()) {
		return
	}
	// The reply has the ranges before the first that is blocked, each clipped before its first locked key.
	ranges := make([]kv.ReadRange, 0, len(request.GetRanges()))
	var locks []ignoredLock
	for _, requested := range request.GetRanges() {
		clipped := kv.ReadRange{Span: requested.Span.ToKV(), Reverse: requested.Reverse, Limit: int(requested.Limit), IncludesExpired: requested.IncludesExpired, ExpiredAfter: requested.ExpiredAfter}
		clipped.ChangesAfter, clipped.ResumeTimestamp, clipped.PartBytes = requested.ChangesAfter, requested.ResumeTimestamp, int64(requested.PartBytes)
		var blocker txn.Blocker
		var isLocked bool
		if requested.IgnoresLocks {
			l.transactions.VisitLockedKeys(clipped.Span, timestamp, func(key []byte, blocker txn.Blocker) bool {
				locks = append(locks, ignoredLock{key, blocker.GetOwner()})
				return true
			})
		} else {
			blocker, isLocked = l.transactions.ClipRead(&clipped, timestamp)
		}
		isLeaving := !isLocked && l.leaving.blocks(clipped.Span, timestamp)
		switch {
		case !isLocked && !isLeaving:
			ranges = append(ranges, clipped)
			continue
		case len(ranges) > 0:
		case isLocked:
			blocker.Await(l.suspendRead(read))
			return
		default:
			l.leaving.waiters = append(l.leaving.waiters, l.suspendRead(read))
			return
		}
		break
	}
	slices.SortFunc(locks, func(a, b ignoredLock) int { return bytes.Compare(a.key, b.key) })
	locks = slices.CompactFunc(locks, func(a, b ignoredLock) bool { return bytes.Equal(a.key, b.key) })
	l.table.Metrics.ReadCount.Inc()
	changes := l.prepareChangeRead(oldestTimestamp, timestamp)
	l.startReadJob(read, func(reader engine.Reader) (*wire.Message, error) {
		results, err := changes.readAll(reader, timestamp, ranges, l.table.chooseReplyBytes())
		return &wire.Message{Body: &wire.Message_ReadReply{ReadReply: newReadReply(request, ranges, results, locks)}}, err
	})
}

type ignoredLock struct {
	key   []byte
	owner kv.TransactionID
}

// startReadJob answers a request from outside the region's actor, since the rows may be on disk, or behind many deleted rows.
func (l *leader) startReadJob(read *pendingRead, readAnswer func(engine.Reader) (*wire.Message, error)) {
	t, reader, dataVersion := l.table, l.disk.Flush(), l.dataVersion.Load()
	read.isDone = true
	pool, route := l.chooseReadQueue(read.isBackground, &l.readFlow)
	pool.AddTo(route, batch.JobFunc(func(*batch.Worker) {
		t.readJobCount.Add(1)
		defer t.readJobCount.Add(-1)
		answer, err := readAnswer(reader)
		switch l.activeReads.remove(read.to); {
		case err != nil:
			t.Fail(err)
		case l.dataVersion.Load() != dataVersion:
			t.Reply(read.to, wire.NewFailure(wire.Failure_UNAVAILABLE, "region %d changed during a read", l.regionID).ToMessage())
		case read.isBackground || answer.SizeVT() > maxQueuedReplyBytes:
			answer.RequestId = read.to.RequestID
			t.SendNow(read.to.Address, answer)
		default:
			t.Reply(read.to, answer)
		}
	}))
}

// chooseReplyBytes divides Tuning.ReadReplyMemoryBytes among the read jobs that run. The sender of a read asks for the rest.
func (e *Environment) chooseReplyBytes() int {
	if process.IsMemoryFull() {
		return minReadReplyBytes
	}
	return min(max(e.Tuning.ReadReplyMemoryBytes/int(e.readJobCount.Load()), minReadReplyBytes), maxReadReplyBytes)
}

func newReadReply(request *wire.Read, ranges []kv.ReadRange, results []kv.ReadResult, locks []ignoredLock) *wire.ReadReply {
	reply, converted := &wire.ReadReply{Results: make([]*wire.ReadResult, len(results))}, make([]wire.ReadResult, len(results))
	for index, result := range results {
		switch clipped, requested := ranges[index].Span, request.Ranges[index].Span; {
		case result.ResumeKey != nil:
		case !bytes.Equal(clipped.Start, requested.Start):
			result.ResumeKey = clipped.Start
		case !bytes.Equal(clipped.End, requested.End):
			result.ResumeKey = clipped.End
		}
		converted[index].Pairs, converted[index].ResumeKey = kv.PackPairs(result.Pairs), result.ResumeKey
		converted[index].Timestamps, converted[index].ResumeTimestamp, converted[index].MaxRequestMillis = result.Timestamps, result.ResumeTimestamp, result.MaxRequestMillis
		for _, lock := range locks {
			if key := lock.key; ranges[index].Span.Contains(key) && (result.ResumeKey == nil || ranges[index].Reverse == (bytes.Compare(key, result.ResumeKey) >= 0)) {
				converted[index].LockedKeys = append(converted[index].LockedKeys, key)
				converted[index].LockOwners = append(converted[index].LockOwners, wire.NewTransactionID(lock.owner))
			}
		}
		reply.Results[index] = &converted[index]
	}
	return reply
}

func (l *leader) receiveChanges(to wire.Requester, request *wire.Changes) {
	read := &pendingRead{to: to}
	var awaitedKey []byte
	read.attempt = func() { awaitedKey = l.tryChanges(read, request, awaitedKey) }
	l.startRead(read, max(request.GetTo(), request.GetRequiredConfirmation()))
}

// tryChanges returns the locked key that it waits for, if any. It waits for no other than awaitedKey, unless that is nil.
func (l *leader) tryChanges(read *pendingRead, request *wire.Changes, awaitedKey []byte) []byte {
	span, reply := request.GetSpan().ToKV(), &wire.ChangesReply{}
	if !l.checkSpan(read, span) {
		return nil
	}
	commits, isWithinLimit := l.state.History.Find(span, request.From, request.To, maxChangesBytes)
	// A key has one commit at a timestamp, and that is a fact whoever leads.
	isCertain := len(commits) > 0 && span.IsPoint() && request.From+1 == request.To
	if reply.IsReset = !isCertain && (!isWithinLimit || !l.state.History.IsComplete(request.From)); !isCertain {
		canWait := request.CanWait && (read.deadline == 0 || l.now < read.deadline)
		if l.leaving.blocks(span, request.To) {
			if canWait {
				l.leaving.waiters = append(l.leaving.waiters, l.suspendRead(read))
				return awaitedKey
			}
			reply.LockedSpans = kv.PackedSpans(nil).Append(span)
		} else if reply.LockedSpans, awaitedKey = l.listLockedKeys(read, request, canWait, awaitedKey); awaitedKey != nil {
			return awaitedKey
		}
		// This comes last, since the end of a lock usually makes the answer certain.
		if !reply.IsReset && !l.checkConfirmed(read, request.RequiredConfirmation) {
			return nil
		}
	}
	for _, commit := range commits {
		reply.Commits = append(reply.Commits, &wire.Commit{Stamp: wire.NewStamp(commit.Stamp), Writes: commit.Writes})
	}
	l.finishRead(read, &wire.Message{Body: &wire.Message_ChangesReply{ChangesReply: reply}})
	return nil
}

// listLockedKeys returns the keys that may still change, or else suspends the read for the first, which it returns.
func (l *leader) listLockedKeys(read *pendingRead, request *wire.Changes, canWait bool, awaitedKey []byte) (keys kv.PackedSpans, suspendingKey []byte) {
	var previous []byte
	l.transactions.VisitLockedKeys(request.Span.ToKV(), request.To, func(key []byte, blocker txn.Blocker) bool {
		if previous == nil && canWait && (awaitedKey == nil || bytes.Equal(key, awaitedKey)) {
			blocker.Await(l.suspendRead(read))
			suspendingKey = key
			return false
		}
		if !bytes.Equal(key, previous) {
			keys, previous = keys.Append(kv.Span{Start: key}), key
		}
		return true
	})
	return keys, suspendingKey
}

func (l *leader) receiveFindCommits(to wire.Requester, request *wire.FindCommits) {
	ids := make([]kv.TransactionID, len(request.GetIds()))
	for index, id := range request.GetIds() {
		ids[index] = id.ToKV()
	}
	found, timestamps := &wire.FoundCommits{}, l.state.FindCommits(ids)
	for _, id := range request.GetIds() {
		if timestamp, isCommitted := timestamps[id.ToKV()]; isCommitted {
			found.Resolves = append(found.Resolves, &wire.Resolve{Id: id, CommitTimestamp: timestamp})
		}
	}
	l.Reply(to, &wire.Message{Body: &wire.Message_FoundCommits{FoundCommits: found}})
}

func (l *leader) receiveReadRequests(to wire.Requester, request *wire.ReadRequests) {
	read := &pendingRead{to: to}
	read.attempt = func() {
		if !l.checkConfirmed(read, request.GetTimestamp()) {
			return
		}
		switch blocker, isLocked := l.transactions.FindRecordLock(request.Timestamp); {
		case !bytes.Equal(l.state.Region.End, request.End) || l.isResizing():
			l.finishRead(read, wire.NewFailure(wire.Failure_WRONG_REGION, "region %d has split or merged", l.regionID).ToMessage())
		case isLocked:
			blocker.Await(l.suspendRead(read))
		default:
			span, floors, maxLegacyMillis := l.state.Region.GetSpan(), l.state.Floors, l.state.Applied.MaxLegacyRequestMillis
			if len(request.LimitKey) > 0 {
				span = span.Intersect(kv.Span{Start: request.MinKey, End: request.LimitKey})
			}
			if !l.checkSpan(read, span) {
				return
			}
			l.startReadJob(read, func(reader engine.Reader) (*wire.Message, error) {
				page := &wire.Requests{FloorMillis: floors.GetRequestMillis(), UnrecordedMillis: floors.GetUnrecordedRequestMillis()}
				return &wire.Message{Body: &wire.Message_Requests{Requests: page}}, region.ReadRequests(reader, span, request, maxLegacyMillis, maxEntryBytes, page)
			})
		}
	}
	l.startRead(read, request.GetTimestamp())
}
