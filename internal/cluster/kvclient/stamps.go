package kvclient

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
)

// maxPendingStampCount bounds the requests that pile up while the oracle has no majority.
const maxPendingStampCount = 1 << 18

// stampSource gets stamps from the oracle, and remembers the newest stamp that any part of the Client has seen.
type stampSource struct {
	*dispatcher
	oracle      *oracleclient.Client
	clock       oracleclient.Clock
	newestStamp atomic.Pointer[kv.Stamp]
	estimate    timeEstimate
}

func newStampSource(d *dispatcher) *stampSource {
	s := &stampSource{dispatcher: d}
	s.newestStamp.Store(&kv.Stamp{})
	s.oracle = oracleclient.New(oracleclient.Config{Clock: &s.clock, Send: d.outbox.Queue, NewRequestID: d.newRequestID})
	return s
}

// GetFreshStamp implements kv.Store.
func (s *stampSource) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	operation := s.beginOperation(timeout)
	defer operation.end()
	if s.oracle.GetPendingCount() >= maxPendingStampCount {
		return kv.Stamp{}, fmt.Errorf("%w: %d requests wait for the timestamp oracle", kv.ErrOverloaded, maxPendingStampCount)
	}
	var stamp kv.Stamp
	signal := operation.signal // a late notification only wakes the signal's next user needlessly
	s.oracle.RequestStamp(func(issued kv.Stamp) {
		stamp = issued
		s.observeStamp(issued)
		signal.Notify()
	})
	for stamp.Timestamp == 0 {
		if !operation.waitForAnswers(host.Forever) {
			return kv.Stamp{}, operation.newTimeoutError("the timestamp oracle did not answer")
		}
	}
	return stamp, nil
}

// GetNewestStamp implements kv.Store.
func (s *stampSource) GetNewestStamp() kv.Stamp { return *s.newestStamp.Load() }

// EstimateTime implements kv.Store.
func (s *stampSource) EstimateTime() kv.Timestamp { return s.estimate.getTime(s.host.Now()) }

// GetUnconfirmedTime implements kv.Store.
func (s *stampSource) GetUnconfirmedTime() kv.Timestamp { return s.clock.GetUnconfirmedTime() }

// GetSkippedTo returns wire.Status.SkippedTo as of the last fresh stamp. Timestamps below it may not match their time of day.
func (s *stampSource) GetSkippedTo() kv.Timestamp { return s.clock.GetSkippedTo() }

// observeStamp requires the mutex.
func (s *stampSource) observeStamp(stamp kv.Stamp) {
	if stamp.Timestamp > s.newestStamp.Load().Timestamp {
		s.newestStamp.Store(new(stamp))
		s.estimate.addTimestamp(stamp.Timestamp, s.host.Now())
	}
}

// IsInMinority reports whether the client cannot reach a majority of the system region's voters.
func (s *stampSource) IsInMinority() bool {
	voters := s.oracle.GetVoterAddresses()
	voterCount := len(voters)
	return voterCount > 0 && 2*len(slices.DeleteFunc(voters, s.mesh.IsReachable)) >= voterCount
}
