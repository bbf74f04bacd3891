package mutation

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// A mutation with more keys or bytes than these neither waits for others nor makes them wait.
	maxQueuedKeyCount = 128
	maxQueuedBytes    = maxGroupBytes / 8
	// keyWaitTimeout is how long waiters wait for one transaction, which may be stuck on a region that they do not need.
	keyWaitTimeout = 500 * time.Millisecond
)

// keyQueues names, for each key that this server is writing, the transaction that others wait for. Of n concurrent
// transactions on one key only one can commit, so without a queue they make n*n/2 attempts and n commits. The queues
// save work only: safety never depends on them.
type keyQueues struct {
	mutex     sync.Mutex
	owners    map[uint64]*transaction // by the hash of the key
	lastTurns map[uint64]*turn        // likewise
}

// queueState is the part of a transaction that keyQueues.mutex guards.
type queueState struct {
	ownedKeys []uint64
	lastRun   runSummary // with ownedKeys
	waiters   []*member
	isTimed   bool // keyWaitTimeout is running
}

// runSummary describes the run of an attempt.
type runSummary struct {
	functionName  string // of the first member
	timePerMember time.Duration
}

// canQueue reports whether the only member of x would not delay a group.
func (x *transaction) canQueue() bool {
	attempt := x.attempt
	if x.members[0].isBatchingDisabled || x.computeTime > maxGroupRunTime || attempt == nil || !x.fitsInGroup(attempt) {
		return false
	}
	frontier, overdue := x.cache.GetFrontier(), kv.SubtractDuration(attempt.Snapshot.Timestamp, keyWaitTimeout)
	if frontier.GetMinimum() >= overdue {
		return true
	}
	_, isStalled := findNeededSpan(attempt, attempt.Requests[0], func(span kv.Span) bool { return !frontier.IsResolved(span, overdue) })
	return !isStalled
}

func (x *transaction) fitsInGroup(attempt *kv.Transaction) bool {
	return !x.hasDroppedValues && len(attempt.Reads)+len(attempt.Writes) <= maxQueuedKeyCount && attempt.GetByteCount() <= maxQueuedBytes
}

// acquireKeysOrWait makes x the owner of the free keys that its attempt writes. If x is no group and a key that it needs
// has another owner, its member waits for that one instead.
func (x *transaction) acquireKeysOrWait() {
	if x.isPart() || !x.isGroup() && !x.canQueue() {
		x.transferKeys()
		return
	}
	written := hashWrittenKeys(x.attempt)
	q := &x.queues
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !x.isGroup() {
		if owner := x.findOwner(x.attempt, written); owner != nil {
			x.members[0].observeWait(x.attempt, x.computeTime)
			x.joinQueue(owner, x.attempt)
			return
		}
	}
	x.releaseKeys()
	x.acquireKeys(written)
	x.lastRun = runSummary{x.members[0].functionName, x.computeTime / time.Duration(len(x.members))}
	if x.turn != nil { // so that its successors can join its queue
		x.turn.isEnded = true
		q.advanceTurn(x.turn)
	}
}

// joinQueue moves the only member to the waiters of owner. It requires keyQueues.mutex.
func (x *transaction) joinQueue(owner *transaction, attempt *kv.Transaction) {
	x.members[0].soloAttempt = attempt
	owner.addWaiters(x.members)
	x.members = nil
	x.metrics.retries.WithLabelValues(retryQueued).Inc()
}

// mergeIntoOwner moves the members and waiters of a group, or of a part of one, to the queue of another owner of a key of
// attempt, and reports whether there is one. It follows a refused reservation: while the parts of a group wait for each other
// in storage, they would time out and divide until each member is alone, and conflicts with all others.
func (x *transaction) mergeIntoOwner(attempt *kv.Transaction) bool {
	if x.mode == modeSolo {
		return false
	}
	written := hashWrittenKeys(attempt)
	x.queues.mutex.Lock()
	defer x.queues.mutex.Unlock()
	owner := x.findOwner(attempt, written)
	if owner == nil {
		return false
	}
	owner.addWaiters(slices.Concat(x.members, x.waiters))
	x.members, x.waiters = nil, nil
	x.releaseKeys()
	x.metrics.retries.WithLabelValues(retryQueued).Inc()
	return true
}

// hashWrittenKeys also counts as a key each range that attempt reads and writes into. Two such transactions conflict like writers of one
// key, although they may share none, as when each counts the rows of a group and inserts another.
func hashWrittenKeys(attempt *kv.Transaction) []uint64 {
	written := make([]uint64, len(attempt.Writes))
	for index, write := range attempt.Writes {
		written[index] = xxh3.Hash(write.Key)
	}
	for _, span := range attempt.Reads {
		if span.IsPoint() {
			continue
		}
		index, _ := slices.BinarySearchFunc(attempt.Writes, span.Start, func(write kv.Pair, key []byte) int { return bytes.Compare(write.Key, key) })
		if index < len(attempt.Writes) && span.Contains(attempt.Writes[index].Key) {
			written = append(written, xxh3.HashSeed(span.End, xxh3.Hash(span.Start)))
		}
	}
	return written
}

func (x *transaction) findOwner(attempt *kv.Transaction, written []uint64) *transaction {
	for _, key := range written {
		if owner := x.queues.owners[key]; owner != nil && owner != x {
			return owner
		}
	}
	for _, span := range attempt.Reads {
		if owner := x.queues.owners[xxh3.Hash(span.Start)]; owner != nil && owner != x && span.IsPoint() {
			return owner
		}
	}
	return nil
}

func (x *transaction) acquireKeys(keys []uint64) {
	x.ownedKeys = slices.DeleteFunc(keys, func(key uint64) bool { return x.queues.owners[key] != nil })
	for _, key := range x.ownedKeys {
		x.queues.owners[key] = x
	}
}

func (x *transaction) releaseKeys() (released []uint64) {
	for _, key := range x.ownedKeys {
		delete(x.queues.owners, key)
	}
	released, x.ownedKeys = x.ownedKeys, nil
	return released
}

func (x *transaction) addWaiters(waiters []*member) {
	if x.waiters = append(x.waiters, waiters...); len(x.waiters) > 0 && !x.isTimed {
		x.isTimed = true
		// Some of the waiters may be stuck too, and would each keep the others waiting in turn.
		x.host.AfterFunc(keyWaitTimeout, func() { x.startSuccessors(divisionCount, kv.Stamp{}, true) })
	}
}

// isShared reports whether more than one request takes part in x or waits for it.
func (x *transaction) isShared() bool {
	x.queues.mutex.Lock()
	defer x.queues.mutex.Unlock()
	return len(x.members)+len(x.waiters) > 1
}

// takeWaiter adds a member, unless nobody waits but retries of the members.
func (x *transaction) takeWaiter() bool {
	x.queues.mutex.Lock()
	defer x.queues.mutex.Unlock()
	index := slices.IndexFunc(x.waiters, func(waiter *member) bool {
		return !slices.ContainsFunc(x.members, func(m *member) bool { return m.request.Hash == waiter.request.Hash })
	})
	if index < 0 {
		return false
	}
	x.members = append(x.members, x.waiters[index])
	copy(x.waiters[1:], x.waiters[:index])
	x.waiters[0], x.waiters = nil, x.waiters[1:]
	return true
}

// transferKeys gives the keys of x to its waiters. It does not block.
func (x *transaction) transferKeys() { x.startSuccessors(1, x.stamp, x.isContended) }

// startSuccessors makes up to count groups of the waiters, which read at or above stamp. The first gets the keys. It
// fails those whose deadline may come before its next call.
func (x *transaction) startSuccessors(count int, stamp kv.Stamp, isContended bool) {
	x.queues.mutex.Lock()
	defer x.queues.mutex.Unlock()
	keys, now := x.releaseKeys(), x.host.Now()
	waiters := slices.DeleteFunc(x.waiters, func(m *member) bool {
		isExpiring := m.deadline-now <= keyWaitTimeout
		if isExpiring {
			x.host.Go(func() { m.fail(kv.ErrConflict) })
		}
		return isExpiring
	})
	x.waiters, x.isTimed = nil, false
	for part := range slices.Chunk(waiters, getPartSize(len(waiters), count)) {
		successor := &transaction{Transactor: x.Transactor, members: []*member{part[0]}, retryState: retryState{mode: modeGroup, isContended: isContended}, stamp: stamp}
		successor.lastRun = x.lastRun
		successor.acquireKeys(keys)
		successor.addWaiters(part[1:])
		x.host.Go(func() { successor.scheduleAttempt(attemptPlan{}) })
		keys = nil
	}
}
