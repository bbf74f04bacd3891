package mutation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

// turn orders the contended transactions of one server that cannot form a group, because they are slow or are calls of Transact.
// Only the oldest writer of a key asks storage to reserve it. If all did, storage would refuse most after its wait, and any later
// writer, on any server, would queue behind them all. keyQueues.mutex guards a turn.
type turn struct {
	keys             []uint64
	predecessorCount int
	successors       []*turn
	isEnded          bool
	started          host.Signal
}

// awaitTurn returns once the earlier transactions that write keys of attempt have had their turns. Calls of Transact and
// requests of clients do not wait for each other here, so that a burst of jobs delays a client's write by one job. It may move the
// only member to a queue instead. If attempt needs a held key after the wait, it ends the turn and returns an error.
func (x *transaction) awaitTurn(attempt *kv.Transaction) error {
	if x.mode != modeSolo || x.turn != nil || len(attempt.Writes) > maxQueuedKeyCount || x.joinQuickOwner(attempt) {
		return nil
	}
	only, current := x.members[0], &turn{keys: hashWrittenKeys(attempt), started: x.host.NewSignal()}
	if _, isTransactCall := only.operation.(*transactCall); isTransactCall {
		for index, key := range current.keys {
			current.keys[index] = ^key
		}
	}
	x.turn = current
	if x.queues.addTurn(current) {
		x.transferKeys()
		only.observeWait(attempt, x.computeTime)
		if !x.waitForPredecessors() {
			return kv.ErrConflict
		}
		if x.joinQuickOwner(attempt) {
			return nil
		}
		if err := x.checkHeldKeys(attempt); err != nil {
			// Each such transaction in the queue would delay its successors by keyWaitTimeout. It takes another turn later.
			x.queues.endTurn(current)
			x.turn = nil
			return err
		}
		only.priority = x.newPriority() // its age would put it ahead of the writers that have queued in storage meanwhile
	}
	// The transaction may get stuck on a region that its successors do not need.
	queues := &x.queues
	x.host.AfterFunc(keyWaitTimeout+x.getReservationTime(), func() { queues.endTurn(current) })
	return nil
}

// waitForPredecessors reports whether x.turn has started in time.
func (x *transaction) waitForPredecessors() bool {
	if observe := x.members[0].observeTurnWait; observe != nil {
		observe(true)
		defer observe(false)
	}
	return x.turn.started.Wait(max(0, x.getTimeout()))
}

// joinQuickOwner moves the only member to the queue of an owner that runs the same function so quickly that one group can take
// all its waiters, and reports whether there is such an owner. A pause has then made the member's run look slow.
func (x *transaction) joinQuickOwner(attempt *kv.Transaction) bool {
	only := x.members[0]
	if only.isBatchingDisabled || x.computeTime <= maxGroupRunTime || x.computeTime >= minSlowRunTime || !x.fitsInGroup(attempt) {
		return false
	}
	written := hashWrittenKeys(attempt)
	x.queues.mutex.Lock()
	defer x.queues.mutex.Unlock()
	owner := x.findOwner(attempt, written)
	if owner == nil || owner.lastRun.functionName != only.functionName || time.Duration(len(owner.waiters)+2)*owner.lastRun.timePerMember > maxGroupRunTime {
		return false
	}
	x.joinQueue(owner, attempt)
	return true
}

// addTurn reports whether added has to wait.
func (q *keyQueues) addTurn(added *turn) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range added.keys {
		if last := q.lastTurns[key]; last != nil && last != added && !slices.Contains(last.successors, added) {
			last.successors = append(last.successors, added)
			added.predecessorCount++
		}
		q.lastTurns[key] = added
	}
	return added.predecessorCount > 0
}

// endTurn may be repeated. If ended has not started, its successors still wait for its predecessors.
func (q *keyQueues) endTurn(ended *turn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ended.isEnded = true
	q.advanceTurn(ended)
}

func (q *keyQueues) advanceTurn(current *turn) {
	if current.predecessorCount > 0 {
		return
	}
	if !current.isEnded {
		current.started.Notify()
		return
	}
	for _, key := range current.keys {
		if q.lastTurns[key] == current {
			delete(q.lastTurns, key)
		}
	}
	for _, successor := range current.successors {
		successor.predecessorCount--
		q.advanceTurn(successor)
	}
	current.keys, current.successors = nil, nil
}
