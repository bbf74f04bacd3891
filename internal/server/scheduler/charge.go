package scheduler

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
)

// maxChargedCallerCount bounds the work of charging a query that has many subscribers.
const maxChargedCallerCount = 4

// callerSet is the flows of the callers that a run is charged to, and nil after the last. The run waits only as long as
// the least busy of them has to.
type callerSet [maxChargedCallerCount]*batch.Flow

func (c *callerSet) getFlows() []*batch.Flow {
	if count := slices.Index(c[:], nil); count >= 0 {
		return c[:count]
	}
	return c[:]
}

func (c *callerSet) isFull() bool { return c[len(c)-1] != nil }

// addFlow reports false if the set is full or has flow.
func (c *callerSet) addFlow(flow *batch.Flow) bool {
	if c.isFull() || slices.Contains(c[:], flow) {
		return false
	}
	c[len(c.getFlows())] = flow
	return true
}

// getLevel returns 0 for the empty set.
func (c *callerSet) getLevel() int {
	if c[0] == nil {
		return 0
	}
	level := batch.MaxLevel
	for _, flow := range c.getFlows() {
		level = min(level, flow.Backlog.GetLevel())
	}
	return level
}

// endCharge empties the set.
func (c *callerSet) endCharge(runTime time.Duration) {
	for _, flow := range c.getFlows() {
		flow.Backlog.EndJob(runTime)
	}
	*c = callerSet{}
}

// beginCharge adds the next run to the backlogs of the first distinct callers, unless it is in them. It requires q.mutex.
func (q *query) beginCharge() {
	if q.charged[0] != nil {
		return
	}
	for _, u := range q.members {
		if u.query == q && q.charged.addFlow(u.request.Flow) {
			if u.request.Flow.Backlog.AddJob(); q.charged.isFull() {
				return
			}
		}
	}
}
