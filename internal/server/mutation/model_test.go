package mutation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

const (
	modelTimeout = 6 * time.Second
	// maxOverrun is how long a call may outlast its timeout: a run that ends about then, and the commit of its refusal.
	maxOverrun = minConfirmationTimeout
)

// remoteSpan is the region that stalls.
var remoteSpan = kv.Span{Start: []byte("x"), End: []byte("y")}

func needsRemoteSpan(programSeed uint64) bool { return programSeed%5 == 0 }
func mayFail(programSeed uint64) bool         { return programSeed%7 == 0 }

// runModelProgram returns everything that it observed, and writes values that depend on all of that.
func runModelProgram(seed, version uint64, snapshot function.Snapshot) (outcome function.Outcome, err error) {
	random, trace := rand.New(rand.NewPCG(seed, 0)), fmt.Appendf(nil, "version %d", version)
	getKey := func(prefix string, count int) []byte { return fmt.Appendf(nil, "%s%02d", prefix, random.IntN(count)) }
	observe := func(value []byte, readError error) []byte {
		trace, err = fmt.Appendf(trace, " %q", value), cmp.Or(err, readError)
		return value
	}
	put := func(key []byte) {
		outcome.Writes = append(outcome.Writes, kv.Pair{Key: key, Value: strconv.AppendUint(nil, xxh3.Hash(trace), 36)})
	}
	hotKey := getKey("h", 2)
	observe(snapshot.Get(hotKey))
	if needsRemoteSpan(seed) && random.IntN(2) == 0 {
		observe(snapshot.Get(getKey("x", 4)))
	} else if needsRemoteSpan(seed) {
		put(getKey("x", 4))
	}
	for range random.IntN(5) {
		switch key := getKey("r", 12); random.IntN(8) {
		case 0:
			observe(nil, snapshot.Prefetch([][]byte{key, hotKey}))
			observe(snapshot.Get(key))
		case 1, 2:
			put(key)
		case 3:
			outcome.Writes = append(outcome.Writes, kv.Pair{Key: [][]byte{key, getKey("i", 60)}[random.IntN(2)]})
		case 4, 5:
			if key = getKey("i", 60); observe(snapshot.GetBeforeWrite(key)) == nil {
				put(key)
			}
		default:
			span, limit := kv.Span{Start: key, End: getKey("r", 14)}, 1+random.IntN(6)
			observe(nil, snapshot.Scan(span, random.IntN(2) == 0, random.IntN(3), func(key, value []byte) bool {
				trace, limit = fmt.Appendf(trace, " %s=%s", key, value), limit-1
				return limit > 0
			}))
		}
	}
	switch put(hotKey); {
	case err != nil:
		return function.Outcome{}, err
	case xxh3.Hash(trace)%6 == 0:
		return function.Outcome{Thrown: &function.Error{Code: errorcode.FunctionError, Message: string(trace)}}, nil
	case mayFail(seed) && xxh3.Hash(trace)%4 == 1:
		return function.Outcome{}, function.NewError(errorcode.FunctionTimeout, "the program has failed")
	}
	outcome.Value = trace
	return outcome, nil
}

// mapSnapshot is the state of the serial execution.
type mapSnapshot map[string][]byte

func (m mapSnapshot) Get(key []byte) ([]byte, error)            { return m[string(key)], nil }
func (m mapSnapshot) GetBeforeWrite(key []byte) ([]byte, error) { return m.Get(key) }
func (mapSnapshot) PrefetchRanges([]kv.Span, bool, int) error   { return nil }
func (mapSnapshot) ReserveMemory(int) error                     { return nil }

func (mapSnapshot) Prefetch([][]byte) error { return nil }

func (m mapSnapshot) Scan(span kv.Span, reverse bool, _ int, visit func(key, value []byte) bool) error {
	keys := slices.Sorted(maps.Keys(m))
	if reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if span.Contains([]byte(key)) && !visit([]byte(key), m[key]) {
			break
		}
	}
	return nil
}

// modelRequest is one request id, and what storage did with it.
type modelRequest struct {
	Request
	programSeed    uint64
	calls          []*modelCall
	isExpired      bool
	timestamp      kv.Timestamp // 0 unless it has committed
	catalogVersion uint64
}

type modelCall struct {
	startTimestamp kv.Timestamp
	duration       time.Duration
	endCount       int
	reply          Reply
	err            error
}

// model is two servers on one store, with the faults of a scenario.
type model struct {
	modelScenario
	t       *testing.T
	store   *kvtest.Store
	catalog functiontest.Catalog

	mutex        sync.Mutex
	random       *rand.Rand
	requests     map[[16]byte]*modelRequest
	reservations map[kv.Priority]bool
	events       map[string]int // what happened to groups, over all seeds
}

type modelScenario struct {
	hasCommitFaults, hasStall bool
	expectedEvents            []string
}

func (m *model) drawInt(count int) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.IntN(count)
}

func (m *model) sleepUpTo(limit time.Duration) { time.Sleep(time.Duration(m.drawInt(int(limit)))) }

// modelStore is one server's view of the store. It knows only the stamps that have reached that server.
type modelStore struct {
	kv.Store
	*model
	newest kv.Stamp // guarded by model.mutex
}

func (s *modelStore) observeStamp(stamp kv.Stamp) kv.Stamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stamp.Timestamp > s.newest.Timestamp {
		s.newest = stamp
	}
	return s.newest
}

func (s *modelStore) GetNewestStamp() kv.Stamp { return s.observeStamp(kv.Stamp{}) }

func (s *modelStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	stamp, err := s.Store.GetFreshStamp(timeout)
	s.sleepUpTo(time.Millisecond)
	s.observeStamp(stamp)
	return stamp, err
}

func (s *modelStore) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	s.Store.Follow(from, func(update *kv.FeedUpdate) {
		for _, intent := range update.Intents {
			s.observeStamp(intent.Stamp)
		}
		observer(update)
	})
}

func (s *modelStore) Reserve(transaction *kv.Transaction, duration, _ time.Duration) (kv.Timestamp, error) {
	s.mutex.Lock()
	if s.reservations[transaction.Priority] = true; duration == 0 {
		delete(s.reservations, transaction.Priority)
	}
	if s.mutex.Unlock(); duration > 0 {
		s.sleepUpTo(time.Millisecond)
	}
	return s.Store.GetNewestStamp().Timestamp, nil
}

func (s *modelStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	go func() {
		s.sleepUpTo(2 * time.Millisecond)
		result, err := s.commitWithFaults(transaction, timeout)
		s.sleepUpTo(time.Millisecond)
		s.observeStamp(kv.Stamp{Timestamp: result.Timestamp, CatalogVersion: transaction.Snapshot.CatalogVersion})
		done(result, err)
	}()
}

func (m *model) commitWithFaults(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	switch choice := m.drawInt(40); {
	case !m.hasCommitFaults:
	case choice < 4:
		return kv.CommitResult{}, []error{kv.ErrOutcomeUnknown, kv.ErrOverloaded, kv.ErrUnavailable, kv.ErrSnapshotTooOld}[choice]
	case choice < 7: // the commit precedes or follows the error
		time.AfterFunc(max(time.Duration(m.drawInt(3))*time.Millisecond, time.Nanosecond), func() { _, _ = m.commit(transaction) })
		time.Sleep(time.Millisecond)
		return kv.CommitResult{}, kv.ErrOutcomeUnknown
	case choice < 10: // a second copy of the message arrives after a request has expired
		_, _ = m.commit(transaction)
		m.mutex.Lock()
		m.requests[transaction.Requests[0].Hash].isExpired = true
		m.mutex.Unlock()
	}
	result, err := m.commit(transaction)
	if errors.Is(err, kv.ErrUnavailable) {
		time.Sleep(timeout)
	}
	// Only one region reports its duplicates.
	result.Duplicates = result.Duplicates[:min(len(result.Duplicates), 1+m.drawInt(3))]
	return result, err
}

func (m *model) commit(transaction *kv.Transaction) (result kv.CommitResult, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	count := len(transaction.Requests)
	if slices.ContainsFunc(transaction.Requests, func(request kv.Request) bool { return m.requests[request.Hash].isExpired }) {
		err = kv.ErrRequestExpired
	} else if result, err = m.store.Commit(transaction, 0); result.Timestamp != 0 {
		for index, request := range transaction.Requests {
			committed := m.requests[request.Hash]
			assert.Zero(m.t, committed.timestamp, "a group has one request twice")
			if stored, _ := decodeRecord(request.Reply); stored.isRefusal {
				assert.Empty(m.t, transaction.Writes)
				continue
			}
			committed.timestamp, committed.catalogVersion = result.Timestamp-kv.Timestamp(count-1-index), transaction.Snapshot.CatalogVersion
		}
	}
	if count > 1 {
		m.events[fmt.Sprint(cmp.Or(err, errors.New([]string{"committed", "duplicate"}[min(len(result.Duplicates), 1)])))]++
	}
	return result, err
}

func (m *model) deploy(version uint64) {
	m.catalog.SetProgram(version, functiontest.Program{"run": {IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
		seed, _ := strconv.ParseUint(string(call.Arguments), 10, 64)
		return runModelProgram(seed, version, call.Snapshot)
	}}})
	require.NoError(m.t, m.store.ActivateCatalog(version-1, version, 0, 0))
}

// startCall sends a new request, or retries an earlier one, which may be in progress.
func (m *model) startCall(executor *Executor, earlier []*modelRequest) *modelRequest {
	request := &modelRequest{Request: newRequest("run", ""), programSeed: uint64(m.drawInt(1 << 30)), isExpired: m.drawInt(40) == 0}
	request.Arguments = strconv.AppendUint(nil, request.programSeed, 10)
	if len(earlier) > 0 && m.drawInt(6) == 0 {
		request = earlier[len(earlier)-1-m.drawInt(min(len(earlier), 20))]
	}
	identified, err := identifyRequest(&request.Request, time.Now())
	require.NoError(m.t, err)
	call, startTime := &modelCall{startTimestamp: m.store.GetNewestStamp().Timestamp}, time.Now()
	m.mutex.Lock()
	m.requests[identified.Hash], request.calls = request, append(request.calls, call)
	m.mutex.Unlock()
	executor.Start(request.Request, modelTimeout, func(reply Reply, err error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		call.reply, call.err, call.duration, call.endCount = reply, err, time.Since(startTime), call.endCount+1
	})
	return request
}

func (m *model) run() {
	h, version := host.NewSystem(), uint64(1)
	m.store, m.requests, m.reservations = kvtest.NewStore(h), map[[16]byte]*modelRequest{}, map[kv.Priority]bool{}
	m.deploy(version)
	var executors []*Executor
	for _, maxBytes := range []int{0, 1500} {
		store := &modelStore{Store: m.store, model: m}
		c := cache.New(cache.Config{Host: h, Store: store, MaxBytes: maxBytes})
		defer c.Close()
		executor := NewExecutor(NewTransactor(Config{Host: h, Store: store, Cache: c}), &m.catalog, batch.NewPool(h, 2, store.Flush))
		defer executor.pool.Close()
		executors = append(executors, executor)
	}
	var requests []*modelRequest
	endStall, stallStep := func() {}, m.drawInt(200)
	for step := range 250 {
		requests = append(requests, m.startCall(executors[min(m.drawInt(4), 1)], requests))
		switch choice := m.drawInt(100); {
		case m.hasStall && step == stallStep:
			endStall = m.store.StallSpan(remoteSpan)
		case choice == 0:
			version++
			m.deploy(version)
		case choice == 1:
			time.AfterFunc(max(time.Duration(m.drawInt(80))*time.Millisecond, time.Nanosecond), m.store.PauseValues())
		case choice == 2:
			m.store.PauseFeed()
			time.AfterFunc(max(time.Duration(m.drawInt(80))*time.Millisecond, time.Nanosecond), m.store.ResumeFeed)
		case choice < 25:
			m.sleepUpTo(3 * time.Millisecond)
		}
	}
	time.Sleep(10 * modelTimeout)
	endStall()
	synctest.Wait()
	m.checkHistory()
	require.Empty(m.t, m.reservations)
	for _, executor := range executors {
		require.Empty(m.t, executor.transactor.queues.owners)
	}
}

// checkHistory executes the committed requests one at a time, in timestamp order.
func (m *model) checkHistory() {
	state := mapSnapshot{}
	for _, request := range slices.SortedFunc(maps.Values(m.requests), func(a, b *modelRequest) int { return cmp.Compare(a.timestamp, b.timestamp) }) {
		var outcome function.Outcome
		if request.timestamp != 0 {
			var err error
			outcome, err = runModelProgram(request.programSeed, request.catalogVersion, state)
			require.NoError(m.t, err)
			require.Greater(m.t, request.timestamp, request.calls[0].startTimestamp)
		}
		for _, write := range outcome.Writes {
			if state[string(write.Key)] = write.Value; write.Value == nil {
				delete(state, string(write.Key))
			}
		}
		m.checkCalls(request, Reply{outcome.Value, outcome.Thrown, request.timestamp})
	}
	results, err := m.store.Read(m.store.GetNewestStamp(), []kv.ReadRange{{Span: kv.KeySpace}}, 0)
	require.NoError(m.t, err)
	require.Len(m.t, results[0].Pairs, len(state))
	for _, pair := range results[0].Pairs {
		require.True(m.t, bytes.Equal(state[string(pair.Key)], pair.Value), "key %s", pair.Key)
	}
}

func (m *model) checkCalls(request *modelRequest, expected Reply) {
	mayHaveCommitted := false
	for _, call := range request.calls {
		require.Equal(m.t, 1, call.endCount)
		require.Less(m.t, call.duration, modelTimeout+maxOverrun)
		if call.err == nil {
			require.Equal(m.t, expected, call.reply)
			mayHaveCommitted = true
			continue
		}
		switch code := toFailure(call.err).Code; code {
		case errorcode.RequestExpired:
			require.True(m.t, request.isExpired)
			mayHaveCommitted = true
		case errorcode.FunctionTimeout:
			require.True(m.t, mayFail(request.programSeed))
		default:
			// The outcome of a group with an expired id is unknown, and that hides a later error of the program.
			hasCause := m.hasCommitFaults || m.hasStall && needsRemoteSpan(request.programSeed) || code == errorcode.OutcomeUnknown && mayFail(request.programSeed)
			require.True(m.t, hasCause, "failed without a fault: %v", call.err)
			mayHaveCommitted = mayHaveCommitted || code == errorcode.OutcomeUnknown
		}
	}
	require.True(m.t, mayHaveCommitted || request.timestamp == 0, "a request that has committed failed with %v", request.calls[0].err)
}

func TestRepliesEqualASerialExecution(t *testing.T) {
	for name, scenario := range map[string]modelScenario{
		"no faults": {expectedEvents: []string{
			"committed", "duplicate", kv.ErrConflict.Error(), kv.ErrKeyExists.Error(), kv.ErrRequestExpired.Error(), kv.ErrCatalogChanged.Error(),
		}},
		"failed commits": {hasCommitFaults: true, expectedEvents: []string{"committed", "duplicate"}},
		"stalled region": {hasStall: true, expectedEvents: []string{"committed", kv.ErrUnavailable.Error()}},
		"both":           {hasCommitFaults: true, hasStall: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			events := map[string]int{}
			for seed := range uint64(12) {
				synctest.Test(t, func(t *testing.T) {
					t.Log("seed", seed)
					(&model{modelScenario: scenario, t: t, random: rand.New(rand.NewPCG(seed, 0)), events: events}).run()
				})
			}
			t.Log(events)
			require.Subset(t, slices.Collect(maps.Keys(events)), scenario.expectedEvents)
		})
	}
}

func (mapSnapshot) GetClock() *function.Clock { return &function.Clock{} }
