package readset

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

const (
	// timeLimit bounds the time that one run spends outside reads.
	timeLimit    = 5 * time.Second
	tickInterval = 100 * time.Millisecond

	maxPooledBufferBytes = 1 << 20
)

// run is the state of one run of a function. Runs are pooled for the sake of their buffers.
type run struct {
	program  *program
	kind     function.Kind
	call     function.Call
	session  *table.Session
	snapshot timedSnapshot

	key          []value.Value
	fields       []value.Value
	resultBuffer []byte
	idleJoinKeys *joinKeys
	arenas       []resetter // by table position
	usedArenas   []resetter
}

var runPool = sync.Pool{New: func() any { return new(run) }}

func startRun(bound *program, call *function.Call, kind function.Kind) *run {
	current := runPool.Get().(*run)
	current.program, current.kind, current.call = bound, kind, *call
	current.snapshot.start(call.Snapshot)
	current.call.Snapshot = &current.snapshot
	current.session = table.Open(&current.call, kind)
	return current
}

func (r *run) release() {
	r.snapshot.stop()
	for _, used := range r.usedArenas {
		used.reset()
	}
	r.usedArenas = r.usedArenas[:0]
	r.program, r.call, r.session = nil, function.Call{}, nil
	runPool.Put(r)
}

// appendKey converts the components of a key.
func appendKey(dst []value.Value, components []any) ([]value.Value, error) {
	for _, component := range components {
		converted, err := codec.ConvertKey(component)
		if err != nil {
			return nil, function.NewError(function.CodeFunctionError, "key: %v", err)
		}
		dst = append(dst, converted)
	}
	return dst, nil
}

// convertKey returns a key that is valid until the next call.
func (r *run) convertKey(components []any) (key []value.Value, err error) {
	r.key, err = appendKey(r.key[:0], components)
	return r.key, err
}

// timedSnapshot fails once a run exceeds timeLimit. Reading the clock on each call would cost as
// much as the read, so a timer counts ticks. A tick during a read is not charged: waiting for a
// stalled region is no fault of the function, and table.MaxReadCount bounds the reads.
type timedSnapshot struct {
	inner          function.Snapshot
	timer          *time.Timer
	isRunning      atomic.Bool
	isArmed        atomic.Bool // the timer outlives a run, since arming it costs as much as several reads
	tickCount      atomic.Int64
	unchargedCount int64
}

func (s *timedSnapshot) start(inner function.Snapshot) {
	s.inner, s.unchargedCount = inner, s.tickCount.Load()
	if s.timer == nil {
		s.timer = time.AfterFunc(time.Hour, s.countTick) // must not fire before the assignment
	}
	s.isRunning.Store(true)
	s.armTimer()
}

func (s *timedSnapshot) armTimer() {
	if s.isArmed.CompareAndSwap(false, true) {
		s.timer.Reset(tickInterval)
	}
}

func (s *timedSnapshot) stop() {
	s.isRunning.Store(false)
	s.inner = nil
}

func (s *timedSnapshot) countTick() {
	if s.isArmed.Store(false); s.isRunning.Load() {
		s.tickCount.Add(1)
		s.armTimer()
	}
}

// beginRead returns the number of charged ticks, for endRead.
func (s *timedSnapshot) beginRead() (chargedCount int64, err error) {
	chargedCount = s.tickCount.Load() - s.unchargedCount
	if chargedCount > int64(timeLimit/tickInterval) { // the first tick may come at once
		err = errTimeLimit
	}
	return chargedCount, err
}

var errTimeLimit = function.NewError(function.CodeFunctionTimeout, "the function ran longer than the limit of %v", timeLimit)

func (s *timedSnapshot) endRead(chargedCount int64) {
	s.unchargedCount = s.tickCount.Load() - chargedCount
}

func (s *timedSnapshot) Get(key []byte) ([]byte, error) {
	chargedCount, err := s.beginRead()
	if err != nil {
		return nil, err
	}
	stored, err := s.inner.Get(key)
	s.endRead(chargedCount)
	return stored, err
}

func (s *timedSnapshot) GetBeforeWrite(key []byte) ([]byte, error) {
	chargedCount, err := s.beginRead()
	if err != nil {
		return nil, err
	}
	defer s.endRead(chargedCount)
	return s.inner.GetBeforeWrite(key)
}

func (s *timedSnapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	chargedCount, err := s.beginRead()
	if err != nil {
		return err
	}
	defer s.endRead(chargedCount)
	return s.inner.Scan(span, reverse, expectedCount, visit)
}

func (s *timedSnapshot) Prefetch(keys [][]byte) error {
	chargedCount, err := s.beginRead()
	if err != nil {
		return err
	}
	defer s.endRead(chargedCount)
	return s.inner.Prefetch(keys)
}
