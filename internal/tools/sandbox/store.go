package sandbox

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
)

// stoppedTimestampCount is the number of further timestamps for which GetStoppedTime promises the same time. A mutation that
// has asked about a near instant has to commit within them.
const stoppedTimestampCount = 1024

// stoppedStore is a store whose time stands still while its timestamps rise. It implements function.StoppedTimeSource.
type stoppedStore struct {
	*kvtest.Store
	// timestampClock is the lowest timestamp that the store may issue.
	timestampClock *stoppedClock

	mutex sync.Mutex
	steps []clockStep // ascending in both fields
	// stoppedUntil is the highest such result of GetStoppedTime, and so the lowest timestamp of the next step.
	stoppedUntil kv.Timestamp
}

// clockStep sets the time from firstTimestamp on.
type clockStep struct{ firstTimestamp, time kv.Timestamp }

func newStoppedStore(startTime time.Time) *stoppedStore {
	s := &stoppedStore{timestampClock: &stoppedClock{Host: host.NewSystem()}, steps: []clockStep{{0, kv.Timestamp(startTime.UnixMicro())}}}
	s.timestampClock.advanceTo(startTime)
	s.Store = kvtest.NewStore(s.timestampClock)
	return s
}

// GetStoppedTime implements function.StoppedTimeSource.
func (s *stoppedStore) GetStoppedTime(at kv.Timestamp) (stoppedTime, stoppedUntil kv.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := sort.Search(len(s.steps), func(index int) bool { return s.steps[index].firstTimestamp > at })
	if next < len(s.steps) {
		return s.steps[next-1].time, s.steps[next].firstTimestamp
	}
	s.stoppedUntil = max(s.stoppedUntil, at+stoppedTimestampCount)
	return s.steps[next-1].time, s.stoppedUntil
}

// advanceTo also issues a timestamp, so that no later run starts at a snapshot from before instant.
func (s *stoppedStore) advanceTo(instant time.Time) {
	newest, newTime := s.GetNewestStamp().Timestamp, kv.Timestamp(instant.UnixMicro())
	s.mutex.Lock()
	if newTime > s.steps[len(s.steps)-1].time {
		step := clockStep{max(newTime, s.stoppedUntil, newest+1), newTime}
		s.steps = append(s.steps, step)
		s.timestampClock.advanceTo(time.UnixMicro(int64(step.firstTimestamp)))
	}
	s.mutex.Unlock()
	_, _ = s.GetFreshStamp(0) // it cannot fail
}

// Read implements kv.Store, and returns the values that have not expired by the stopped time.
func (s *stoppedStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	stoppedTime, _ := s.GetStoppedTime(at.Timestamp)
	ranges = slices.Clone(ranges)
	for index := range ranges {
		ranges[index].ExpiredAfter = min(cmp.Or(ranges[index].ExpiredAfter, stoppedTime), stoppedTime)
	}
	return s.Store.Read(at, ranges, timeout)
}

// TryRead implements kv.Store.
func (s *stoppedStore) TryRead(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration, done kv.ReadCallback) {
	kvtest.TryRead(s.timestampClock, s, at, ranges, timeout, done)
}
