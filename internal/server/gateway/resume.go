package gateway

import "time"

// minSharedResumeTime is the duration of a resume that only a backlog explains. The first updates of its connection then share a
// write, since a write for each would cost both ends a tenth of the reconnect.
const minSharedResumeTime = 100 * time.Millisecond

// endResume follows the first result of s, and its removal. It reports whether s was resuming, and another subscription
// still is. The caller holds the mutex.
func (c *connection) endResume(s *subscription) (awaitsOthers bool) {
	if !s.isResuming {
		return false
	}
	s.isResuming = false
	c.resumingCount--
	return c.resumingCount > 0
}

// canDeferFirstUpdate reports whether the first update of s may wait for the next tick, or for the last resume of its connection.
func (c *connection) canDeferFirstUpdate(s *subscription) bool {
	return s.awaitedLabel == 0 && c.gateway.getTime()-s.completeTime >= minSharedResumeTime
}
