package batch

import (
	"cmp"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/fifo"
)

const (
	// turnTime is the processor time that a class or a cause gets before the next one.
	turnTime = time.Millisecond
	// callerTurnTime is the same for a caller. One turn covers all re-runs of an ordinary caller, so a herd needs one round.
	callerTurnTime = 25 * time.Millisecond
	// maxBlockedCount bounds the storage reads of the herds of one class and cause, and of one caller's updates.
	maxBlockedCount = 256
)

// queue is a node of the fair queue, which is a tree: the root, classes, causes, callers, and perhaps their connections.
// The children of a node take turns by deficit round robin. Jobs are charged after they have run, so a class or cause that has
// overdrawn its turn skips later turns. A node below a class exists only while it has jobs.
type queue struct {
	parent *queue
	class  Class
	flow   *Flow // may be nil
	// cause is the flow of the node at the level of causes, and nil above that level. isCaller marks the nodes below it.
	cause    *Flow
	isCaller bool

	jobs fifo.Queue[queuedJob] // of a leaf
	// current is the child whose turn it is, in a ring of the children that may have a job to start.
	current *queue
	// previous and next are nil while the node is not in the ring of its parent.
	previous, next *queue

	turnTime  time.Duration
	credit    time.Duration // what is left of the turn
	readyTime time.Duration // when the node began to wait for its current or next turn
	// lastJobNumber, unless 0, is the last job of a caller's turn: the newest when the turn began. Under repeated writes, the
	// caller's queries would otherwise run twice in one turn.
	lastJobNumber uint64
	// The numbers of jobs in the subtree: waiting, started and perhaps blocked, and started and not blocked.
	queuedCount, activeCount, runningCount int32
	isInTurn                               bool
}

type queuedJob struct {
	Job
	time   time.Duration
	number uint64 // unique in the pool
}

func (q *queue) isTurnOver() bool {
	return q.credit <= 0 && (q.isInTurn || !q.isCaller) || q.lastJobNumber != 0 && q.jobs.GetFirst().number > q.lastJobNumber
}

func (q *queue) endTurn(now time.Duration) {
	q.credit, q.readyTime, q.isInTurn, q.lastJobNumber = min(q.credit, 0)+q.turnTime, now, false, 0
}

// link enters q and its ancestors in their rings. A node that was interrupted in its turn continues that turn. It
// also keeps its readyTime, which findOldestCause takes for the age of all the callers behind it.
func (q *queue) link(now time.Duration) {
	for ; q.parent != nil && q.next == nil; q = q.parent {
		current := q.parent.current
		if current == nil {
			q.previous, q.next = q, q
		} else {
			q.previous, q.next = current.previous, current
			q.previous.next, current.previous = q, q
		}
		if current == nil || q.isInTurn {
			q.parent.current = q
		}
		if !q.isInTurn {
			q.readyTime = now
		}
	}
}

func (q *queue) unlink() {
	if q.next == nil {
		return
	}
	if q.next == q {
		q.parent.current = nil
	} else if q.parent.current == q {
		q.parent.current = q.next
	}
	q.previous.next, q.next.previous = q.next, q.previous
	q.previous, q.next = nil, nil
}

// findChild returns the child for flow, or nil.
func (q *queue) findChild(flow *Flow) *queue {
	if q == nil || flow == nil {
		return nil
	}
	for _, child := range flow.queues {
		if child.parent == q {
			return child
		}
	}
	return nil
}

func (p *Pool) findOrAddChild(parent *queue, flow *Flow) *queue {
	if child := parent.findChild(flow); child != nil {
		return child
	}
	child, isReused := p.unusedQueues.Get().(*queue)
	if !isReused {
		child = &queue{}
	}
	child.parent, child.class, child.flow, child.cause, child.turnTime = parent, parent.class, flow, flow, turnTime
	if parent.cause != nil {
		child.cause, child.isCaller, child.turnTime = parent.cause, true, callerTurnTime
	}
	child.credit = child.turnTime
	if flow != nil {
		flow.queues = append(flow.queues, child)
	}
	return child
}

func (p *Pool) findOrAddLeaf(route Route) *queue {
	parent := p.findOrAddChild(&p.classes[route.Class], cmp.Or(route.Cause, &p.otherCauses))
	if route.Caller != nil && route.Caller.Parent != nil {
		parent = p.findOrAddChild(parent, route.Caller.Parent)
	}
	return p.findOrAddChild(parent, route.Caller)
}

func (p *Pool) pushJob(leaf *queue, job Job, now time.Duration) {
	if leaf.isCaller && leaf.queuedCount == 0 {
		leaf.endTurn(now)
	}
	p.jobCount++
	if leaf.class == Mutation {
		p.expiring.Push(expiringJob{leaf, p.jobCount})
	}
	leaf.appendJob(queuedJob{job, now, p.jobCount}, now)
}

// appendJob requires that q is a leaf.
func (q *queue) appendJob(job queuedJob, now time.Duration) {
	q.jobs.Push(job)
	for node := q; node != nil; node = node.parent {
		node.queuedCount++
	}
	q.link(now)
}

// popJob starts the first job of a leaf, until Pool.releaseLeaf.
func (q *queue) popJob() queuedJob {
	if jobs := q.jobs.GetElements(); q.isCaller && q.lastJobNumber == 0 {
		q.lastJobNumber = jobs[len(jobs)-1].number
	}
	for node := q; node != nil; node = node.parent {
		// A caller has no debt. A round of callers can take a second, and a worker that the operating system has preempted
		// would cost its caller several rounds.
		if node.isCaller && !node.isInTurn {
			node.credit = node.turnTime
		}
		node.isInTurn = true
	}
	return q.takeJob()
}

// takeJob is popJob without the start of a turn.
func (q *queue) takeJob() queuedJob {
	job := q.jobs.Pop()
	for ; q != nil; q = q.parent {
		q.queuedCount, q.activeCount = q.queuedCount-1, q.activeCount+1
		if q.queuedCount == 0 {
			q.unlink()
		}
	}
	return job
}

// releaseLeaf follows popJob, and deletes the nodes that have no other job.
func (p *Pool) releaseLeaf(leaf *queue, now time.Duration) {
	var parent *queue
	for q := leaf; q != nil; q = parent {
		parent = q.parent
		q.activeCount--
		if q.queuedCount > 0 {
			q.link(now) // it may have had maxBlockedCount
		}
		if q.activeCount > 0 || q.queuedCount > 0 || q.cause == nil {
			continue
		}
		if flow := q.flow; flow != nil {
			index := slices.Index(flow.queues, q)
			flow.queues = slices.Delete(flow.queues, index, index+1)
		}
		*q = queue{jobs: q.jobs}
		p.unusedQueues.Put(q)
	}
}

// chooseLeaf returns the leaf below parent whose first job is next, or nil. A child that may not start a job leaves the
// ring, until a job of its flow stops running or admission opens.
func (p *Pool) chooseLeaf(parent *queue, now time.Duration) *queue {
	if parent.jobs.GetLength() > 0 {
		return parent
	}
	for parent.current != nil {
		if parent == &p.classes[Mutation] {
			if oldest := p.findOldestCause(); oldest.current == nil || now-oldest.current.readyTime >= maxBurstWaitTime {
				parent.current = oldest
			}
		}
		child := parent.current
		switch {
		case !p.canStart(child, now):
			child.unlink()
		case child.isTurnOver():
			child.endTurn(now)
			parent.current = child.next
		default:
			if leaf := p.chooseLeaf(child, now); leaf != nil {
				return leaf
			}
			child.unlink()
		}
	}
	return nil
}

// findOldestCause returns the cause of mutations whose next caller has waited longest. No wait counts for more than that of the
// oldest job: callers with several jobs stay in the ring while their jobs expire, and would keep out the callers with one.
func (p *Pool) findOldestCause() *queue {
	q, leaf := &p.classes[Mutation], p.expiring.GetFirst().leaf
	owner := q.findChild(leaf.cause)
	if owner.next != nil && owner.current != nil && owner.current.readyTime <= leaf.jobs.GetFirst().time {
		return owner
	}
	oldest := q.current
	for cause := oldest.next; cause != q.current && oldest.current != nil; cause = cause.next {
		if cause.current == nil || cause.current.readyTime < oldest.current.readyTime {
			oldest = cause
		}
	}
	return oldest
}

func (p *Pool) canStart(q *queue, now time.Duration) bool {
	if q.cause == nil {
		return p.isAdmitted(q.class, now)
	}
	if q.class == Input { // the sockets of a caller are served while its slow functions are capped
		return true
	}
	// Started work holds a permit, so the work of a slow cause ends before more starts.
	if q.class.IsNewWork() && q.flow != nil && q.cause.isSlow(now) && q.hasContinuation() {
		return false
	}
	hasBlockedLimit := q.class.IsHerd() || q.class == Update && q.isCaller
	return !p.isCapped(q, now) && (!hasBlockedLimit || q.activeCount-q.runningCount < maxBlockedCount)
}

// hasContinuation reports whether the flow of q has waiting jobs of the same cause in the class Continuation. Those of a single
// caller do not count for the cause, whose other callers could otherwise not start.
func (q *queue) hasContinuation() bool {
	return slices.ContainsFunc(q.flow.queues, func(other *queue) bool {
		return other.class == Continuation && other.cause == q.cause && other.queuedCount > 0 &&
			(q.isCaller || other.current != nil && other.current.next != other.current)
	})
}

// isCapped bounds the jobs that may be long. Turns cannot do so: a job is not preempted, and a long job runs beside the
// workers. While all processors are busy, the runtime polls the network only every 10 ms, which delays everybody.
//
// A caller gets half of the processors for one cause; its part of a herd counts only while the cause is slow. A slow cause or
// caller gets one more in all, which is left for other callers of that cause, or for other causes of that caller.
func (p *Pool) isCapped(q *queue, now time.Duration) bool {
	half, flow := int32(p.GetProcessorShare()+p.getSubstituteCount()), q.flow
	switch {
	case flow == nil || flow.runningCount < half:
		return false
	case flow.runningCount > half && flow.isSlow(now):
		return true
	case !q.isCaller:
		return false
	case q.cause.isSlow(now):
		return true
	}
	var runningCount int32
	for _, other := range flow.queues {
		if other.cause == q.cause && !other.class.IsHerd() {
			runningCount += other.runningCount
		}
	}
	return runningCount >= half && !q.class.IsHerd()
}

// getTurnDelay returns how long a child of q, which may be nil, waits for its turn.
func (q *queue) getTurnDelay(now time.Duration) time.Duration {
	if q == nil || q.current == nil {
		return 0
	}
	for _, child := range [...]*queue{q.current, q.current.next} {
		if !child.isInTurn {
			return max(0, now-child.readyTime)
		}
	}
	return 0
}

// getJobDelay returns how long the first job of a leaf, which may be nil, has waited.
func (q *queue) getJobDelay(now time.Duration) time.Duration {
	if q == nil || q.jobs.GetLength() == 0 {
		return 0
	}
	return max(0, now-q.jobs.GetFirst().time)
}
