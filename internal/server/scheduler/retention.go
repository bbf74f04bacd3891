package scheduler

// This file lets sinks account for the memory that the scheduler keeps for their subscriptions.

const (
	// readSetFactor relates the memory of a read set and its entries in the index to its length.
	readSetFactor = 4
	// runSlackBytes is the growth of a read set and a trace that their Result need not reflect, beyond doubling.
	runSlackBytes = 4 << 10
)

// MemberObserver is a GroupSink that also learns of each result that the group keeps for a member, which
// may be long before the group delivers it. The rules of a Sink apply.
type MemberObserver interface {
	ObserveMember(index int, result *Result)
}

// GetRetainedBytes estimates the memory of the result and of its query's read set.
func (r *Result) GetRetainedBytes() int {
	byteCount := cap(r.Value) + r.runBytes
	if r.Thrown != nil {
		byteCount += len(r.Thrown.Message) + len(r.Thrown.Data) + len(r.Thrown.Detail)
	}
	return byteCount
}

// isOutgrown reports whether GetRetainedBytes is far too low for traced.
func (r *Result) isOutgrown(traced *tracedRun) bool {
	return traced.getRetainedBytes() > 2*r.runBytes+runSlackBytes
}

// getRetainedBytes estimates the memory of the run of a query, whose read set is in the index.
func (t *tracedRun) getRetainedBytes() int { return readSetFactor*len(t.readSet) + t.getTraceBytes() }

// getTraceBytes counts each outcome of a subquery in full, although other parents may share it.
func (t *tracedRun) getTraceBytes() int {
	byteCount := len(t.trace)
	for _, call := range t.calls {
		byteCount += call.byteCount
	}
	return byteCount
}

// observeResult requires g.mutex.
func (m *groupMember) observeResult(result *Result) {
	if observer, ok := m.group.sink.(MemberObserver); ok && result != m.latest.result && !m.group.isClosed.Load() {
		observer.ObserveMember(m.index, result)
	}
}

// releaseMemory frees what a closed group refers to. The query of a member may list that member for as
// long as the query has other subscribers.
func (g *Group) releaseMemory() {
	for _, member := range g.members {
		member.subscription.mutex.Lock() // waits for the one delivery that may race with Close
		member.subscription.status = nil
		member.subscription.mutex.Unlock()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isRunning {
		return // the run calls releaseMemory again
	}
	g.sink = nil
	for _, member := range g.members {
		member.invocation, member.latest, member.chosen = invocation{}, labeledResult{}, labeledResult{}
	}
}

// closeQuery is releaseMemory for the subscription of Scheduler.Query.
func (f *firstResultSink) closeQuery(u *Subscription) {
	u.Close()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	f.result = nil
}
