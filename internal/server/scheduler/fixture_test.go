package scheduler

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

// laggingStore delivers commits at once, and frontiers after a delay.
type laggingStore struct {
	*kvtest.Store
	host                                 host.Host
	readDelay, stampDelay, frontierDelay atomic.Int64 // of time.Duration
	// promptSpan, if set before the first delay, is exempt from it.
	promptSpan kv.Span
}

// mixedFrontier is prompt inside span.
type mixedFrontier struct {
	kv.Frontier
	prompt kv.Frontier
	span   kv.Span
}

func (f mixedFrontier) Get(span kv.Span) kv.Timestamp {
	if f.span.Covers(span) {
		return f.prompt.Get(span)
	}
	return f.Frontier.Get(span)
}

func (f mixedFrontier) IsResolved(span kv.Span, timestamp kv.Timestamp) bool {
	return f.Get(span) >= timestamp
}

func (s *laggingStore) sleep(delay time.Duration) {
	if delay > 0 {
		host.Sleep(s.host, delay)
	}
}

func (s *laggingStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	delay := time.Duration(s.readDelay.Load())
	if s.sleep(min(delay, timeout)); delay > timeout {
		return nil, kv.ErrUnavailable
	}
	return s.Store.Read(at, ranges, timeout-delay)
}

func (s *laggingStore) TryRead(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration, done kv.ReadCallback) {
	kvtest.TryRead(s.host, s, at, ranges, timeout, done)
}

func (s *laggingStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	s.sleep(time.Duration(s.stampDelay.Load()))
	return s.Store.GetFreshStamp(timeout)
}

func (s *laggingStore) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	var mutex sync.Mutex
	var published, newest kv.Frontier
	var sequenceNumber, publishedNumber int
	s.Store.Follow(from, func(update *kv.FeedUpdate) {
		mutex.Lock()
		defer mutex.Unlock()
		sequenceNumber++
		newest = update.Frontier
		number, delay := sequenceNumber, time.Duration(s.frontierDelay.Load())
		if delay == 0 {
			published, publishedNumber = update.Frontier, number
		} else {
			s.host.AfterFunc(delay, func() {
				mutex.Lock()
				defer mutex.Unlock()
				if number > publishedNumber {
					published, publishedNumber = update.Frontier, number
					observer(&kv.FeedUpdate{Frontier: s.mixFrontiers(published, newest)})
				}
			})
		}
		delayed := *update
		delayed.Frontier = s.mixFrontiers(published, newest)
		observer(&delayed)
	})
}

func (s *laggingStore) mixFrontiers(delayed, prompt kv.Frontier) kv.Frontier {
	if s.frontierDelay.Load() == 0 || s.promptSpan.Start == nil {
		return delayed
	}
	return mixedFrontier{delayed, prompt, s.promptSpan}
}

// fixture is a scheduler on an in-memory store and a virtual clock. Its program has the queries
// "get" and "list", whose argument is a JSON string.
type fixture struct {
	t         *testing.T
	store     *laggingStore
	catalog   functiontest.Catalog
	program   functiontest.Program
	registry  *prometheus.Registry
	flows     map[string]*batch.Flow // by subject
	freeBytes atomic.Int64           // of Config.GetFreeBytes
	*Scheduler
}

func newFixture(t *testing.T, h host.Host, processorCount int) *fixture {
	f := &fixture{t: t, store: &laggingStore{Store: kvtest.NewStore(h), host: h}, registry: prometheus.NewRegistry(), flows: map[string]*batch.Flow{}}
	f.program = functiontest.Program{"get": {Body: getValue}, "list": {Body: listValues}}
	f.catalog.SetProgram(0, f.program)
	c := cache.New(cache.Config{Host: h, Store: f.store, Registerer: f.registry})
	f.freeBytes.Store(1 << 30)
	f.Scheduler = New(Config{
		Host: h, Store: f.store, Cache: c, Catalog: &f.catalog, Pool: batch.NewPool(h, processorCount, f.store.Flush), Registerer: f.registry,
		GetFreeBytes: func() int { return int(f.freeBytes.Load()) },
	})
	return f
}

// runSeededFixture is runFixture for a measurement that depends on the order of simultaneous tasks, which synctest leaves to chance.
// The test must use the clock of f.host, and no method of f that calls synctest.Wait.
func runSeededFixture(t *testing.T, test func(f *fixture)) {
	driver := machine.NewDriver(1)
	h := driver.NewProcess("server")
	h.Go(func() {
		f := newFixture(t, h, 2)
		host.Sleep(h, time.Second)
		test(f)
		driver.Stop(nil)
	})
	require.NoError(t, driver.Run(time.Hour))
}

func runFixture(t *testing.T, test func(t *testing.T, f *fixture)) { runFixtureOn(t, 2, test) }

func runFixtureOn(t *testing.T, processorCount int, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, host.NewSystem(), processorCount)
		defer f.pool.Close()
		defer time.Sleep(time.Minute) // lets every task end
		defer f.cache.Close()
		defer f.Close()
		sleepFor(time.Second) // a query starts with no more allowance than the age of the process
		test(t, f)
	})
}

func parseKey(call *function.Call) []byte {
	var key string
	_ = json.Unmarshal(call.Arguments, &key)
	return []byte(key)
}

// getValue follows values of the form "->key", and throws on the value "throw", which a Detail may follow.
func getValue(call *function.Call) (function.Outcome, error) {
	value, err := call.Snapshot.Get(parseKey(call))
	if next, isLink := strings.CutPrefix(string(value), "->"); isLink {
		value, err = call.Snapshot.Get([]byte(next))
	}
	if detail, isThrown := strings.CutPrefix(string(value), "throw"); isThrown {
		return function.Outcome{Thrown: &function.Error{Code: errorcode.FunctionError, Message: "thrown", Detail: detail}}, err
	}
	return function.Outcome{Value: value}, err
}

// listValues returns the first three values under a prefix.
func listValues(call *function.Call) (function.Outcome, error) {
	var values []string
	prefix := parseKey(call)
	err := call.Snapshot.Scan(kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}, false, 3, func(_, value []byte) bool {
		values = append(values, string(value))
		return len(values) < 3
	})
	return function.Outcome{Value: []byte(strings.Join(values, ","))}, err
}

// newRequest returns the request of a new caller.
func newRequest(name, key string) Request {
	return Request{Function: name, Arguments: fmt.Appendf(nil, "%q", key), Flow: &batch.Flow{}}
}

// commit writes alternating keys and values.
func (f *fixture) commit(keysAndValues ...string) kv.Timestamp {
	var writes []kv.Pair
	for pair := range slices.Chunk(keysAndValues, 2) {
		writes = append(writes, kv.Pair{Key: []byte(pair[0]), Value: []byte(pair[1])})
	}
	return f.store.Write(writes...)
}

// write commits, and returns when nothing can proceed without the passage of time.
func (f *fixture) write(keysAndValues ...string) kv.Timestamp {
	defer synctest.Wait()
	return f.commit(keysAndValues...)
}

func (f *fixture) subscribe(request Request) *recorder {
	defer synctest.Wait()
	return f.startSubscription(request)
}

func (f *fixture) startSubscription(request Request) *recorder {
	r := &recorder{t: f.t}
	var err error
	r.Subscription, err = f.Subscribe(request, r)
	require.NoError(f.t, err)
	return r
}

func (f *fixture) deploy(version uint64, program functiontest.Program) {
	f.catalog.SetProgram(version, program)
	require.NoError(f.t, f.store.ActivateCatalog(version-1, version, 0, time.Second))
	sleepFor(time.Second)
}

func sleepFor(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// recorder is a Sink and a GroupSink. It records a value, "thrown", "stale" or an error code for
// each call, and checks that labels increase.
type recorder struct {
	*Subscription
	t       *testing.T
	mutex   sync.Mutex
	events  []string
	labels  []kv.Timestamp // of the events; 0 if unlabeled
	results []*Result
	label   kv.Timestamp
	holder  string
	// staleTimes are when the timeLeft of each delivery ends.
	staleTimes []time.Time
}

func (r *recorder) recordEvent(event string, label kv.Timestamp) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if label != 0 {
		assert.Greater(r.t, label, r.label)
		r.label = label
	}
	r.events, r.labels = append(r.events, event), append(r.labels, label)
}

func formatResult(result *Result) string {
	if result.Thrown != nil {
		return result.Thrown.Message
	}
	return string(result.Value)
}

func (r *recorder) DeliverResult(result *Result, label kv.Timestamp, timeLeft time.Duration) {
	r.DeliverResults([]*Result{result}, label, timeLeft)
}

func (r *recorder) DeliverResults(results []*Result, label kv.Timestamp, timeLeft time.Duration) {
	r.staleTimes = append(r.staleTimes, time.Now().Add(timeLeft))
	var values []string
	for _, result := range results {
		values = append(values, formatResult(result))
	}
	r.results = append(r.results, results...)
	r.recordEvent(strings.Join(values, "|"), label)
}

func (r *recorder) DeliverStale(holder string) {
	r.holder = holder
	r.recordEvent("stale", 0)
}

func (r *recorder) DeliverError(failure *function.Error, isFinal bool) {
	event := string(failure.Code)
	if isFinal {
		event = "final " + event
	}
	r.recordEvent(event, 0)
}

func (r *recorder) requireEvents(expected ...string) {
	r.t.Helper()
	require.Equal(r.t, expected, r.getEvents())
}

func (r *recorder) getEvents() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.events
}

func (r *recorder) getLabel() kv.Timestamp {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.label
}
