package neighbor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/itemapp"
)

const (
	slowMutationDuration = 60 * time.Millisecond
	slowQueryDuration    = 80 * time.Millisecond
	// loopingRoundCount makes spin run until the server stops it.
	loopingRoundCount = 1 << 40
	queueLength       = 10
)

// Neighbor is one caller whose work must not delay the others.
type Neighbor struct {
	Name string
	// Size counts its rows, calls or bytes.
	Size int
	// MustSucceed marks valid work that must succeed, and whose effect on others is judged by their worst delay.
	MustSucceed bool

	prepare func(*Session, context.Context) error // may be nil
	disturb func(*Session, context.Context)
}

// All lists the neighbors.
var All = []Neighbor{
	{Name: "large-commit", Size: 100_000, MustSucceed: true, disturb: (*Session).commitLargeTransactions},
	{Name: "queue-head", Size: 2_000_000, MustSucceed: true, prepare: (*Session).passRowsThroughQueue, disturb: (*Session).drainQueue},
	{Name: "slow-mutations", Size: 2000, prepare: (*Session).calibrateSpin, disturb: (*Session).sendSlowMutations},
	{Name: "looping-mutations", Size: 500, prepare: (*Session).calibrateSpin, disturb: (*Session).sendLoopingMutations},
	{Name: "looping-subscriptions", Size: 4, prepare: (*Session).calibrateSpin, disturb: (*Session).openLoopingSubscriptions},
	{Name: "large-arguments", Size: 15 << 20, disturb: (*Session).sendLargeArguments},
	{Name: "oversized-query", Size: 300_000, prepare: (*Session).insertRows, disturb: (*Session).subscribeToAllRows},
}

// Outcome describes what a neighbor got.
type Outcome struct {
	// CompletedCount and FailedCount are its calls, or the updates of its subscriptions. Those still pending at the end are in neither.
	CompletedCount int    `json:"completedCount"`
	FailedCount    int    `json:"failedCount"`
	LastError      string `json:"lastError,omitempty"`
	// SlowQuery is the time to the first result of another caller's query, which runs for slowQueryDuration.
	SlowQuery checker.Distribution `json:"-"`
}

// Session is a neighbor on one cluster. Its work goes to the first server, unless stated.
type Session struct {
	Neighbor
	*Caller
	roundsPerSecond float64 // of spin

	mutex   sync.Mutex
	outcome Outcome
	defect  error
}

// Prepare does the work that precedes the measurement.
func (n Neighbor) Prepare(ctx context.Context, cluster Cluster) (s *Session, err error) {
	s = &Session{Neighbor: n}
	if s.Caller, err = cluster.Connect(ctx); err == nil && n.prepare != nil {
		err = n.prepare(s, ctx)
	}
	return s, err
}

// Disturb returns when the neighbor's work is done, or after timeout. It then closes the neighbor's sockets.
func (s *Session) Disturb(ctx context.Context, timeout time.Duration) (Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s.disturb(s, ctx)
	cancel()
	for _, socket := range s.clients {
		socket.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.outcome, s.defect
}

// recordCall treats the errors that a server may give an abusive caller as outcomes, and all others as defects.
func (s *Session) recordCall(ctx context.Context, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cause, isFromServer := errors.AsType[*client.Error](err)
	switch {
	case ctx.Err() != nil:
	case err == nil:
		s.outcome.CompletedCount++
	case isFromServer && !s.MustSucceed && (cause.IsRetryable || cause.Code == "function_timeout" || cause.Code == "limit_exceeded"):
		s.outcome.FailedCount, s.outcome.LastError = s.outcome.FailedCount+1, err.Error()
	default:
		s.defect = cmp.Or(s.defect, err)
	}
}

func runConcurrently(count int, run func(index int)) {
	var running sync.WaitGroup
	for index := range count {
		running.Go(func() { run(index) })
	}
	running.Wait()
}

func (s *Session) commitLargeTransactions(ctx context.Context) {
	rows := s.makeRange(0, s.Size)
	s.recordCall(ctx, s.mutate(ctx, 0, "insert", rows, s.Size))
	s.recordCall(ctx, s.mutate(ctx, 0, "increment", rows, 2*s.Size))
	s.recordCall(ctx, s.mutate(ctx, 0, "remove", rows, s.Size))
}

func (s *Session) insertRows(ctx context.Context) error {
	return s.mutateInBatches(ctx, "insert", s.Size)
}

// passRowsThroughQueue leaves queueLength rows behind Size deleted ones.
func (s *Session) passRowsThroughQueue(ctx context.Context) error {
	if err := s.mutateInBatches(ctx, "insert", s.Size+queueLength); err != nil {
		return err
	}
	return s.mutateInBatches(ctx, "remove", s.Size)
}

// drainQueue takes the head through each server in turn, of which only the first has the deleted range in its
// cache. A producer appends meanwhile, so the region changes between each read and its validation.
func (s *Session) drainQueue(ctx context.Context) {
	producerCtx, stopProducer := context.WithCancel(ctx)
	defer stopProducer()
	go func() {
		for start := s.Size + queueLength; producerCtx.Err() == nil; start += queueLength {
			if err := s.mutate(producerCtx, 0, "insert", s.makeRange(start, queueLength), queueLength); err != nil {
				s.recordCall(producerCtx, err)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	for index := range queueLength {
		s.recordCall(ctx, s.mutate(ctx, index, "takeHead", s.makeRange(0, 1), s.Size+index))
	}
}

// calibrateSpin measures the speed of spin on the idle cluster, since a TypeScript function cannot read the clock.
func (s *Session) calibrateSpin(ctx context.Context) error {
	const minDuration = 500 * time.Millisecond
	for roundCount := 1; ; roundCount *= 2 {
		start := time.Now()
		if _, err := s.getClient(0).Query(ctx, s.getFunction("spinQuery"), s.makeRange(0, roundCount)); err != nil {
			return err
		}
		// The first call also connects.
		if elapsed := time.Since(start); elapsed > minDuration && roundCount > 1 {
			s.roundsPerSecond = float64(roundCount) / elapsed.Seconds()
			return nil
		}
	}
}

func (s *Session) countSpinUnits(duration time.Duration) int {
	return int(s.roundsPerSecond * duration.Seconds())
}

func (s *Session) sendSpinningMutations(ctx context.Context, roundCount int) {
	runConcurrently(s.Size, func(index int) {
		s.recordCall(ctx, s.mutate(ctx, 0, "spinMutation", s.makeRange(index, roundCount), roundCount))
	})
}

func (s *Session) sendSlowMutations(ctx context.Context) {
	s.sendSpinningMutations(ctx, s.countSpinUnits(slowMutationDuration))
}

func (s *Session) sendLoopingMutations(ctx context.Context) {
	s.sendSpinningMutations(ctx, loopingRoundCount)
}

func (s *Session) subscribe(ctx context.Context, name string, rows itemapp.Range) {
	_, err := s.getClient(0).Subscribe(s.getFunction(name), rows, func(update client.Update) {
		switch {
		case update.Kind == client.Stale:
		case update.Err != nil:
			s.recordCall(ctx, update.Err)
		default:
			s.recordCall(ctx, nil) // not update.Err, which has a pointer type
		}
	})
	if err != nil {
		s.recordCall(ctx, err)
	}
}

// openLoopingSubscriptions also times another caller's slow queries, which compete with them most directly.
func (s *Session) openLoopingSubscriptions(ctx context.Context) {
	for index := range s.Size {
		s.subscribe(ctx, "spinQuery", s.makeRange(index, loopingRoundCount))
	}
	bystander, err := s.cluster.Connect(ctx)
	for index := 0; err == nil; index++ {
		time.Sleep(rand.N(10 * slowQueryDuration))
		start := time.Now()
		var subscription *client.Subscription
		rows := bystander.makeRange(index, s.countSpinUnits(slowQueryDuration))
		if subscription, err = bystander.getClient(0).Subscribe(s.getFunction("spinQuery"), rows, func(client.Update) {}); err == nil {
			err = subscription.WaitForTimestamp(ctx, 1)
			subscription.Close()
			s.mutex.Lock()
			s.outcome.SlowQuery.Record(time.Since(start)) // at the end, a lower bound
			s.mutex.Unlock()
		}
	}
	s.recordCall(ctx, err)
}

func (s *Session) sendLargeArguments(ctx context.Context) {
	const element, concurrency = "123456,", 4
	count := s.Size / len(element)
	arguments := json.RawMessage(fmt.Sprintf(`{"values":[%s0]}`, strings.Repeat(element, count)))
	runConcurrently(concurrency, func(int) {
		for ctx.Err() == nil {
			s.recordCall(ctx, s.mutate(ctx, 0, "countValues", arguments, count+1))
		}
	})
}

// subscribeToAllRows exceeds the read limit of a run, and changes one of the rows ten times a second.
func (s *Session) subscribeToAllRows(ctx context.Context) {
	s.subscribe(ctx, "sumFourScans", s.makeRange(0, s.Size))
	for amount := 2; ctx.Err() == nil; amount++ {
		time.Sleep(100 * time.Millisecond)
		if err := s.mutate(ctx, 1, "increment", s.makeRange(0, 1), amount); err != nil {
			s.recordCall(ctx, err)
		}
	}
}
