package oracle

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
)

const (
	// ceilingLead is how far a new ceiling is ahead of the clock or the last timestamp. A failover
	// moves timestamps forward by at most this much.
	ceilingLead kv.Timestamp = 1_000_000
	// ceilingReserve is the part below the ceiling into which timestamps do not follow the clock,
	// so that a slow ceiling write delays no request.
	ceilingReserve kv.Timestamp = 250_000
)

// Sequence is the state of the oracle during one term of leadership.
type Sequence struct {
	last kv.Timestamp
}

// NewSequence starts a term above the ceiling that earlier terms committed.
func NewSequence(ceiling kv.Timestamp) *Sequence { return &Sequence{last: ceiling} }

// GetLast returns a timestamp at or above every one issued.
func (s *Sequence) GetLast() kv.Timestamp { return s.last }

// SkipTo makes later timestamps exceed timestamp.
func (s *Sequence) SkipTo(timestamp kv.Timestamp) { s.last = max(s.last, timestamp) }

// Issue returns the first of count consecutive timestamps, or false if the committed ceiling is too
// low. clock is the latest time of day, in microseconds, that a quorum has reached.
func (s *Sequence) Issue(count uint32, clock, ceiling kv.Timestamp) (kv.Timestamp, bool) {
	first := max(s.last+1, min(clock, max(ceiling, ceilingReserve)-ceilingReserve))
	last := first + kv.Timestamp(count) - 1
	if last > ceiling {
		return 0, false
	}
	s.last = last
	return first, true
}

// GetNextCeiling returns the ceiling to propose, or false while the committed one suffices.
func (s *Sequence) GetNextCeiling(clock, ceiling kv.Timestamp) (kv.Timestamp, bool) {
	if clock+2*ceilingReserve < ceiling && s.last+2*oracleclient.MaxBatchCount < ceiling {
		return 0, false
	}
	// While timestamps are ahead of the clock, a small step keeps failovers from adding up.
	return max(clock+ceilingLead, s.last+ceilingReserve), true
}
