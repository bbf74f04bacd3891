package readset

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cpuclock"
	"github.com/readset/readset/internal/server/function"
)

const (
	// timeLimit bounds the time that one run spends outside reads and waits for a CPU.
	timeLimit    = 5 * time.Second
	tickInterval = 100 * time.Millisecond
)

// GetTimeLimit implements function.Native.
func (*boundFunction) GetTimeLimit() time.Duration { return timeLimit }

// timedSnapshot fails once a run exceeds timeLimit. Reading the clock on each call would cost as
// much as the read, so a timer adds up the time. A tick during a read is not charged: waiting for a
// stalled region is no fault of the function, and table.MaxReadCount bounds the reads.
type timedSnapshot struct {
	inner         function.Snapshot
	observer      function.RunTimeObserver // may be nil
	isArmed       atomic.Bool              // the timer outlives a run, since arming it costs as much as several reads
	runCount      uint64
	runNumber     atomic.Uint64 // 0 between runs
	totalTime     atomic.Int64  // of all runs, as a time.Duration
	unchargedTime time.Duration

	// Only countTick uses these, while isArmed.
	stopwatch      cpuclock.Stopwatch
	timedRunNumber uint64
}

func (s *timedSnapshot) start(inner function.Snapshot, observer function.RunTimeObserver) {
	s.inner, s.observer, s.unchargedTime = inner, observer, time.Duration(s.totalTime.Load())
	s.runCount++
	s.runNumber.Store(s.runCount)
	s.armTimer()
}

func (s *timedSnapshot) armTimer() {
	if s.isArmed.CompareAndSwap(false, true) {
		time.AfterFunc(tickInterval, s.countTick) // a kept timer would tie the pooled run to one synctest bubble
	}
}

func (s *timedSnapshot) stop() {
	s.runNumber.Store(0)
	s.inner, s.observer = nil, nil
}

func (s *timedSnapshot) countTick() {
	if runNumber := s.runNumber.Load(); runNumber == 0 || runNumber != s.timedRunNumber {
		s.stopwatch, s.timedRunNumber = cpuclock.Stopwatch{}, runNumber
	}
	s.totalTime.Add(int64(s.stopwatch.TakeLap()))
	if s.isArmed.Store(false); s.runNumber.Load() != 0 {
		s.armTimer()
	}
}

// checkTimeLimit returns the time charged so far, for endRead.
func (s *timedSnapshot) checkTimeLimit() (chargedTime time.Duration, err error) {
	chargedTime = time.Duration(s.totalTime.Load()) - s.unchargedTime
	if chargedTime > timeLimit {
		err = errTimeLimit
	}
	return chargedTime, err
}

var errTimeLimit = function.NewError(errorcode.FunctionTimeout, "the function ran longer than the limit of %v", timeLimit)

func (s *timedSnapshot) endRead(chargedTime time.Duration) {
	unchargedTime := time.Duration(s.totalTime.Load()) - chargedTime
	if unchargedTime != s.unchargedTime && s.observer != nil {
		s.observer.ObserveRunTime(chargedTime)
	}
	s.unchargedTime = unchargedTime
}

func (s *timedSnapshot) Get(key []byte) ([]byte, error) {
	chargedTime, err := s.checkTimeLimit()
	if err != nil {
		return nil, err
	}
	stored, err := s.inner.Get(key)
	s.endRead(chargedTime)
	return stored, err
}

func (s *timedSnapshot) GetBeforeWrite(key []byte) ([]byte, error) {
	chargedTime, err := s.checkTimeLimit()
	if err != nil {
		return nil, err
	}
	defer s.endRead(chargedTime)
	return s.inner.GetBeforeWrite(key)
}

func (s *timedSnapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	chargedTime, err := s.checkTimeLimit()
	if err != nil {
		return err
	}
	defer s.endRead(chargedTime)
	return s.inner.Scan(span, reverse, expectedCount, visit)
}

func (s *timedSnapshot) Prefetch(keys [][]byte) error {
	chargedTime, err := s.checkTimeLimit()
	if err != nil {
		return err
	}
	defer s.endRead(chargedTime)
	return s.inner.Prefetch(keys)
}

func (s *timedSnapshot) GetClock() *function.Clock { return s.inner.GetClock() }

func (s *timedSnapshot) PrefetchRanges(spans []kv.Span, reverse bool, expectedCount int) error {
	chargedTime, err := s.checkTimeLimit()
	if err != nil {
		return err
	}
	defer s.endRead(chargedTime)
	return s.inner.PrefetchRanges(spans, reverse, expectedCount)
}

func (s *timedSnapshot) ReserveMemory(byteCount int) error {
	chargedTime, err := s.checkTimeLimit()
	if err != nil {
		return err
	}
	defer s.endRead(chargedTime)
	return s.inner.ReserveMemory(byteCount)
}
