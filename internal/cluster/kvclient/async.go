package kvclient

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// startedCommit is a commit that no task waits for. The task that receives its last answer finishes
// it. If anything else happens first, it gets a task of its own, which continues as Commit does.
type startedCommit struct {
	commit
	done        func(kv.CommitResult, error)
	callTimeout time.Duration
	result      kv.CommitResult
}

// commitQueue holds the calls of StartCommit until the next flush. The workers of a server thus do not wait for the endpoint's mutex, and
// one task starts their commits together.
type commitQueue struct {
	mutex   sync.Mutex
	commits []*startedCommit
}

func (q *commitQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.commits) == 0
}

func (q *commitQueue) takeCommits() (commits []*startedCommit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	commits, q.commits = q.commits, nil
	return commits
}

// StartCommit implements kv.Store.
func (c *committer) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	byteCount, err := measureTransaction(transaction)
	if err != nil {
		done(kv.CommitResult{}, err)
		return
	}
	started := &startedCommit{commit: commit{attempt: attempt{committer: c}, transaction: transaction, byteCount: byteCount, listRoutingKeys: listOwnRoutingKey}, done: done, callTimeout: timeout}
	c.queued.mutex.Lock()
	defer c.queued.mutex.Unlock()
	c.queued.commits = append(c.queued.commits, started)
}

func (c *committer) flushQueuedCommits() {
	if c.queued.isEmpty() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startQueuedCommits()
}

// startQueuedCommits requires the mutex.
func (c *committer) startQueuedCommits() {
	for _, started := range c.queued.takeCommits() {
		c.router.requireRoutes()
		started.operation = c.addOperation(started.callTimeout)
		started.started = started
		if !c.isClosed && !c.mayBeLegacy(started.transaction.Requests) {
			started.startAttempt()
		}
		if !started.isSent {
			started.continueOnTask()
		}
	}
}

// finishIfCommitted requires that every participant has answered, and none with a refusal.
func (s *startedCommit) finishIfCommitted() {
	c := s.committer
	result, isDecided, _ := s.decideOutcome() // only a refusal causes an error
	if !isDecided {
		s.continueOnTask()
		return
	}
	s.now, s.result, s.started = c.host.Now(), result, nil
	s.adaptTimeouts()
	c.feed.endOwnCommit(s.own, result.Timestamp, s.now)
	s.recordOutcome(s.transaction, result, nil)
	s.release()
	c.finishedCommits = append(c.finishedCommits, s)
}

// takeFinishedCommits returns the commits that have finished since its last call. The caller calls done on each, without the mutex.
func (c *committer) takeFinishedCommits() (finished []*startedCommit) {
	finished, c.finishedCommits = c.finishedCommits, nil
	return finished
}

func (s *startedCommit) continueOnTask() {
	c := s.committer
	s.started = nil
	c.host.Go(func() {
		c.mutex.Lock()
		s.now = c.host.Now()
		result, err := s.run()
		s.end()
		s.done(result, err)
	})
}

// continueLateCommits stands in for the timers that blocked callers have.
func (c *committer) continueLateCommits(now time.Duration) {
	for _, waiting := range c.operations {
		if started := waiting.started; started != nil && now >= min(started.doubtTime, waiting.deadline) {
			started.continueOnTask()
		}
	}
}
