package replica

import "sync/atomic"

// ownSync spares a leader a wake-up for each of its syncs. Its own copy of an entry commits nothing until a follower has
// acknowledged that entry, and the acknowledgement usually comes later, and runs the Machine anyway.
//
// Each side stores its index before it loads the other's, so one of them sees that both have happened.
type ownSync struct {
	acknowledgedIndex atomic.Uint64 // the highest of any follower
	// postedCount syncs have been posted lazily, and Raft has been told of steppedCount.
	postedCount  atomic.Uint64
	steppedCount uint64
}

// recordSync follows the lazy post of a sync of the entries from firstIndex on. It reports whether the Machine must run.
// It may be called from another task.
func (s *ownSync) recordSync(firstIndex uint64) (isAwaited bool) {
	s.postedCount.Add(1)
	return s.acknowledgedIndex.Load() >= firstIndex
}

// recordAcknowledgement reports whether the Machine must run again, for a sync that was posted after its current events.
func (s *ownSync) recordAcknowledgement(index uint64) (hasPostedSync bool) {
	s.acknowledgedIndex.Store(max(index, s.acknowledgedIndex.Load()))
	return s.postedCount.Load() > s.steppedCount
}
