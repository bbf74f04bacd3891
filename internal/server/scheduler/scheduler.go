// Package scheduler keeps the results of subscribed queries current.
//
// Subscriptions with the same function, arguments and claims read share one query. A commit that
// hits a query's read set marks it dirty, and a worker re-runs it at a stamp at or above the commit.
// The stamp becomes the label of the result. These rules make labels exact:
//
//   - A run reads one snapshot, and only spans whose frontier has reached it.
//   - After a run, the query registers its read set first, and then checks the log for commits above
//     its label. Each commit is therefore either found in the log or matched in the index.
//   - A result gets a higher label without a run only if the frontiers of its read set have reached
//     that label and the query is not dirty. Commits are matched before their frontier is published.
//   - Neither that nor a patch gives a result a label at which time has ended its validity.
//   - The first label of a subscription is at least a stamp requested after Subscribe was called,
//     which exceeds every label that any server sent before.
package scheduler

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/interval"
	"github.com/readset/readset/internal/server/runlog"
	"github.com/readset/readset/internal/server/watchdog"
)

// Config holds the dependencies of a Scheduler. Registerer and Logger may be nil.
type Config struct {
	Host       host.Host
	Store      kv.Store
	Cache      *cache.Cache
	Catalog    function.Catalog
	Pool       *batch.Pool
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// PatchCheckInterval is the number of patches of a function for each patch that a run checks. 0 checks every patch.
	PatchCheckInterval uint64
	// InitialPatchCheckCount is the number of first patches of a function that are all checked. The first always is.
	InitialPatchCheckCount uint64
	// SubqueryTableBytes bounds the outcomes of subqueries that are kept for other parents, and the retained reads of herds.
	// 0 selects MaxSubqueryTableBytes.
	SubqueryTableBytes int
	Monitor            *runlog.Monitor // may be nil
	// GetFreeBytes returns the memory for clients that none of them uses, which bounds the detached queries. If it is nil, no query
	// outlives its members.
	GetFreeBytes func() int
}

// Scheduler is safe for concurrent use.
type Scheduler struct {
	host    host.Host
	store   kv.Store
	cache   *cache.Cache
	loader  *cache.Loader
	catalog function.Catalog
	logger  *slog.Logger

	startTime              time.Duration
	patchCheckInterval     uint64
	initialPatchCheckCount uint64
	runMonitor             *runlog.Monitor
	cpuMonitor             watchdog.CPUMonitor
	thrownLog              function.ThrownLog

	metrics metrics
	pool    *batch.Pool
	// defaultCaller stands for a nil Request.Flow, deliveries is the cause of the jobs that only call sinks, and patches the
	// cause of each patchQueue.
	defaultCaller, deliveries, patches batch.Flow
	subqueries                         subqueryTable
	retainedReads                      retainedReadTable
	registrar                          registrar
	timers                             validityTimers
	isStalled                          func(kv.Span) bool // cache.IsStalled, bound once

	stampRequests     stampQueue
	closed            *batch.Mailbox[*Subscription] // of removeClosed
	profiles          sync.Map                      // of *profile, by function name
	subscriptionCount atomic.Int64

	isClosed  atomic.Bool
	lastProbe atomic.Pointer[timestampSample] // of probeOracle; at first, the start time with no timestamp
	overdue   atomic.Uint64                   // of monitorStaleness: a commit at or below it may be older than staleDelay
	// samples are the answers of the oracle that monitorStaleness retains, oldest first. There is at least one.
	samples     atomic.Pointer[[]*timestampSample]
	probeSignal host.Signal // follows each change of lastProbe
	progress    atomic.Pointer[Progress]

	// recent trails the newest stamp by enough that frontiers have normally reached it. A run
	// prefers it to an older stamp, which the cache might no longer answer.
	recent atomic.Pointer[kv.Stamp]
	// deployed is the first stamp seen with the current catalog version.
	deployed atomic.Pointer[kv.Stamp]
	// deploys are the last changes of deployed, oldest first. The next is above catalogCheckedAt.
	deploys          atomic.Pointer[[]deploy]
	catalogCheckedAt atomic.Uint64

	// The lock order is mutex, query.mutex, then parkMutex or a pool's. None is held while a function
	// runs or a sink is called. A re-run that keeps its read set does not take mutex, which guards
	// the fields below.
	mutex                     sync.Mutex
	index                     *interval.Index
	queries                   []*query // by id; nil for a free id
	cells                     queryCells
	freeIDs                   []uint32
	queriesByKey              map[string]*query
	barrierRuns               map[barrierRunKey]*barrierRun
	subscriptionIntervalCount int // the sum of memberCount times intervalCount over the queries
	recentWrites              writeSamples
	detached                  detachedQueries

	parkMutex sync.Mutex
	parked    []*query // waiting for a frontier, and checked on every feed update
}

// New starts a scheduler, which becomes the listener of config.Cache.
func New(config Config) *Scheduler {
	s := &Scheduler{
		runMonitor:   config.Monitor,
		cpuMonitor:   watchdog.ProcessMonitor{},
		host:         config.Host,
		store:        config.Store,
		cache:        config.Cache,
		loader:       config.Cache.NewLoader(config.Pool),
		catalog:      config.Catalog,
		logger:       cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		startTime:    config.Host.Now(),
		pool:         config.Pool,
		index:        interval.New(),
		queriesByKey: map[string]*query{},
		barrierRuns:  map[barrierRunKey]*barrierRun{},
	}
	s.patchCheckInterval, s.initialPatchCheckCount = max(config.PatchCheckInterval, 1), config.InitialPatchCheckCount
	sharedBytes := cmp.Or(config.SubqueryTableBytes, MaxSubqueryTableBytes)
	s.retainedReads.initialize(sharedBytes / 4)
	s.subqueries.initialize(sharedBytes - sharedBytes/4)
	s.closed = batch.NewMailbox(s.pool, s.removeClosed)
	s.closed.Route = batch.Route{Class: batch.Continuation}
	s.detached.getLimitBytes = config.GetFreeBytes
	s.isStalled = s.cache.IsStalled
	s.timers.tree = newValidityTree()
	s.lastProbe.Store(&timestampSample{time: s.startTime})
	s.samples.Store(&[]*timestampSample{s.lastProbe.Load()})
	s.probeSignal = s.host.NewSignal()
	s.progress.Store(&Progress{Time: s.startTime, number: 1, samples: []timestampSample{*s.lastProbe.Load()}})
	s.recent.Store(&kv.Stamp{})
	s.deployed.Store(&kv.Stamp{})
	s.deploys.Store(new([]deploy))
	s.stampRequests.signal = s.host.NewSignal()
	s.metrics = newMetrics(config.Registerer, s)
	s.cache.SetListener(&feedListener{Scheduler: s})
	s.host.Go(s.serveStampRequests)
	s.host.Go(s.monitorParked)
	s.host.Go(s.probeOracle)
	s.host.Go(s.sweepProgress)
	s.host.Go(s.monitorStaleness)
	return s
}

// Close ends the background tasks. Sinks are not notified, and runs in progress may still deliver.
func (s *Scheduler) Close() {
	s.isClosed.Store(true)
	s.stampRequests.signal.Notify()
}

// Query returns the result of request at a label above every commit acknowledged before the call.
// It shares the run, the fairness and the limits of subscriptions. An error is a *function.Error.
func (s *Scheduler) Query(request Request, timeout time.Duration) (*Result, kv.Timestamp, error) {
	sink := &firstResultSink{signal: s.host.NewSignal()}
	subscription, err := s.Subscribe(request, sink)
	if err != nil {
		return nil, 0, err
	}
	defer sink.closeQuery(subscription)
	if !sink.signal.Wait(timeout) {
		return nil, 0, function.NewError(errorcode.Unavailable, "%s", s.addTimeAdvice(fmt.Sprintf("query %s got no result within %v", request.Function, timeout)))
	}
	if sink.failure != nil {
		return nil, 0, sink.failure
	}
	return sink.result, sink.label, nil
}

// firstResultSink keeps the first result or error, and changes only in closeQuery after it has notified signal.
type firstResultSink struct {
	signal  host.Signal
	result  *Result
	label   kv.Timestamp
	failure *function.Error
}

func (f *firstResultSink) DeliverResult(result *Result, label kv.Timestamp, _ time.Duration) {
	if f.result == nil && f.failure == nil {
		f.result, f.label = result, label
		f.signal.Notify()
	}
}

func (f *firstResultSink) DeliverError(failure *function.Error, _ bool) {
	if f.result == nil && f.failure == nil {
		f.failure = failure
		f.signal.Notify()
	}
}

func (*firstResultSink) DeliverStale(string) {}

func chooseNewer(a, b kv.Stamp) kv.Stamp {
	if b.Timestamp > a.Timestamp {
		return b
	}
	return a
}
