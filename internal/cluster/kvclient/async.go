package kvclient

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// startedCommit is a commit that no task waits for. The task that receives its last answer finishes
// it. If anything else happens first, it gets a task of its own, which continues as Commit does.
type startedCommit struct {
	commit
	done   func(kv.CommitResult, error)
	result kv.CommitResult
}

// StartCommit implements kv.Store.
func (c *committer) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	byteCount, err := measureTransaction(transaction)
	if err != nil {
		done(kv.CommitResult{}, err)
		return
	}
	operation := c.beginOperation(timeout)
	defer c.mutex.Unlock()
	c.router.requireRoutes()
	started := &startedCommit{commit: commit{attempt: attempt{operation: operation, committer: c}, transaction: transaction, byteCount: byteCount, listRoutingKeys: listOwnRoutingKey}, done: done}
	operation.started = started
	if !c.isClosed && !c.mayBeLegacy(transaction.Requests) {
		started.startAttempt()
	}
	if !started.isSent {
		started.continueOnTask()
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
