package mutation

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// minCollisionCount is the length of a streak from which the next call of the function is expected to write its key too.
	minCollisionCount = 8
	// A run that takes minSlowdownFactor times as long as the quickest run of its function has waited for a processor.
	minSlowdownFactor = 2
	// maxCollisionGap ends a streak, since its queue has emptied. It outlasts a prediction, during which no first run waits.
	maxCollisionGap = 30 * time.Second
)

// collisionStreak follows the runs of one function that had to wait for another writer, as long as every run of the function
// writes some common key. It lets calls with distinct arguments count as equal; see prediction. A call that writes another key then
// waits needlessly, so that happens only once the discarded runs are seen to take the processors from each other.
type collisionStreak struct {
	minRunTime atomic.Int64 // 0 before the first run
	isActive   atomic.Bool  // commonWrites is not empty

	mutex           sync.Mutex
	commonWrites    []kv.Pair // without values
	count           int
	lastTime        time.Duration
	lacksProcessors bool
}

// observeRun takes every completed run of the function.
func (s *collisionStreak) observeRun(writes []kv.Pair, runTime time.Duration) {
	if old := time.Duration(s.minRunTime.Load()); old == 0 || runTime < old {
		s.minRunTime.Store(int64(max(runTime, 1)))
	}
	if s.isActive.Load() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.commonWrites = slices.DeleteFunc(s.commonWrites, func(common kv.Pair) bool { return !hasWrite(writes, common.Key) })
		s.isActive.Store(len(s.commonWrites) > 0)
	}
}

// observeWait takes a run that waits for a key. It returns the keys that the next call is expected to write, or nil.
func (s *collisionStreak) observeWait(attempt *kv.Transaction, computeTime, now time.Duration) []kv.Pair {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.commonWrites) == 0 || now-s.lastTime > maxCollisionGap {
		s.commonWrites, s.count, s.lacksProcessors = nil, 0, false
		for _, write := range attempt.Writes {
			s.commonWrites = append(s.commonWrites, kv.Pair{Key: write.Key})
		}
		s.isActive.Store(len(s.commonWrites) > 0)
	}
	s.count, s.lastTime = s.count+1, now
	s.lacksProcessors = s.lacksProcessors || computeTime > max(maxGroupRunTime, minSlowdownFactor*time.Duration(s.minRunTime.Load()))
	if s.count < minCollisionCount || !s.lacksProcessors {
		return nil
	}
	return slices.Clone(s.commonWrites)
}
