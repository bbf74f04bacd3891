package scheduler

// This file lets sinks account for the memory that the scheduler keeps for their subscriptions.

const (
	// readSetFactor relates the memory of a read set and its entries in the index to its length.
	readSetFactor = 4
	// readSetSlackBytes is the growth of a read set that its Result need not reflect, beyond doubling.
	readSetSlackBytes = 1 << 10
)

// MemberObserver is a GroupSink that also learns of each result that the group keeps for a member, which
// may be long before the group delivers it. The rules of a Sink apply.
type MemberObserver interface {
	ObserveMember(index int, result *Result)
}

// GetRetainedBytes estimates the memory of the result and of its query's read set.
func (r *Result) GetRetainedBytes() int {
	byteCount := cap(r.Value) + readSetFactor*r.readSetBytes + r.traceBytes
	if r.Thrown != nil {
		byteCount += len(r.Thrown.Message) + len(r.Thrown.Data) + len(r.Thrown.Detail)
	}
	return byteCount
}

// isOutgrown reports whether GetRetainedBytes is far too low for a read set of readSetBytes.
func (r *Result) isOutgrown(readSetBytes int) bool {
	return readSetBytes > 2*r.readSetBytes+readSetSlackBytes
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
