// Package job runs scheduled mutations, and scheduled actions under a lease (see lease.go).
//
// A job has a key that sorts by due time (see package jobstore). The transaction that runs it reads
// and deletes that key, so it commits once however many servers try, and never after a cancellation.
// An attempt that fails moves the job to a later key, or in the end to the failed jobs. Only a commit
// or a cancellation deletes it. The rest of the Runner only saves work:
//
//   - A server sleeps until the lowest key that can hold a job is due. The change feed lowers that
//     key, so an idle server reads nothing, and no scan passes the tombstones of earlier jobs.
//   - A server that loses jobs to another stands by. It runs jobs again only when the oldest due
//     one stays in place for takeoverDelay, or is that much overdue while no server writes heartbeatKey.
//   - A job that needs a stalled region or a lock in doubt is deferred, and holds up neither a slot nor the scan.
//   - The scan passes a region of the queue that has no leader, and returns to it later.
package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/action"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/recurrence"
	"github.com/readset/readset/internal/server/runlog"
)

const (
	maxConcurrentCount = 128
	pageSize           = 512
	maxLead            = 8
	storageTimeout     = 10 * time.Second
	// takeoverDelay is also the delay before a failed scan is repeated.
	takeoverDelay = time.Second
	// standbyLookInterval bounds how late a standby notices that the oldest due job stays in place.
	standbyLookInterval = 200 * time.Millisecond
	// slotIdleTimeout is how long a job keeps its slot while it waits for a commit or a retry. It matters for the jobs
	// that reach a stalled region before the server knows of the stall.
	slotIdleTimeout = 500 * time.Millisecond
	// scanHorizon is how far into the future a scan for due jobs reads.
	scanHorizon = time.Second
	// maxSleep bounds the effect of a step of the wall clock.
	maxSleep = 10 * time.Second
	// maintenanceInterval is how often a Runner looks for a deploy, and for changes to the failed jobs.
	maintenanceInterval = time.Second
)

var defaultRetryDelays = []time.Duration{time.Second, 4 * time.Second, 16 * time.Second, 64 * time.Second}

// Catalog is a function.Catalog that lists its functions.
type Catalog interface {
	function.Catalog
	ListFunctions(at kv.Stamp) ([]string, error)
	CheckLoaded(at kv.Stamp) error
	CheckReady() error
	CheckGoCode(at kv.Stamp) error
	GetScheduleVersion(at kv.Stamp, job recurrence.Declaration) (uint64, error)
}

// Config holds the dependencies of a Runner. Registerer may be nil.
type Config struct {
	Store      kv.Store
	Transactor *mutation.Transactor
	Catalog    Catalog
	Pool       *batch.Pool
	Actions    *action.Runner
	Monitor    *runlog.Monitor // may be nil
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// RetryDelays holds the delay after each failed attempt of a mutation but the last. nil selects the default.
	RetryDelays []time.Duration
	// GetTime is the clock of due times and of runs. nil selects time.Now, which Run requires, since it sleeps until due times.
	GetTime func() time.Time
	// LeaseDuration is the length of the first lease of an action. 0 selects the default.
	LeaseDuration time.Duration
}

// Runner runs the jobs that are due.
type Runner struct {
	Config
	metrics
	flow                 batch.Flow // the cause of all computations
	watcher              *watcher
	recurrences          atomic.Pointer[recurrences] // as last loaded
	recurrencesSemaphore chan struct{}               // serializes updateRecurrences; a wait for a mutex would stop the virtual clock of a test

	slots chan struct{} // one element per running job
	tasks sync.WaitGroup
	// lead is the number of jobs that this server ran minus the number that it lost, clamped to
	// ±maxLead. Below zero, the server stands by. It is a heuristic, so updates may race.
	lead atomic.Int64
	// heartbeats limits the writes of heartbeatKey.
	heartbeats rate.Sometimes
	suspicion  atomic.Pointer[suspicion] // nil unless Run is called
	// See pause.go.
	mayRunActions atomic.Bool
	pauseWarnings rate.Sometimes

	mutex             sync.Mutex
	claims            map[string]bool // has the keys that run here or are deferred; true if a scan has since skipped the key
	deferredJobs      []deferredJob
	deferredLimit     int // maxDeferredCount, except in tests
	deferredOverflows map[blockage]deferredOverflow
	functions         map[string]*functionState // by name
	backlogs          map[string]*backlog       // by function; see addToBacklog

	// The task of Run owns these fields.
	lowestKey    []byte    // no unclaimed job is below it; nil if there is none at all
	lastHorizon  []byte    // the end of the last scan that stopped at scanHorizon
	watchedKey   []byte    // the oldest due job at the last look of a standby
	takeoverTime time.Time // if watchedKey is still the oldest due job then
	nextLook     time.Time
	// skippedKeys maps the end of each leaderless region that the scan has passed to the value of lowestKey in it.
	skippedKeys map[string][]byte
}

// NewRunner returns a Runner on which Run has yet to be called.
func NewRunner(config Config) *Runner {
	if config.RetryDelays == nil {
		config.RetryDelays = defaultRetryDelays
	}
	if config.GetTime == nil {
		config.GetTime = time.Now
	}
	config.LeaseDuration = cmp.Or(config.LeaseDuration, firstLeaseDuration)
	r := &Runner{
		Config: config, watcher: newWatcher(config.Store), functions: map[string]*functionState{}, heartbeats: rate.Sometimes{Interval: takeoverDelay / 4},
		slots: make(chan struct{}, maxConcurrentCount), claims: map[string]bool{}, backlogs: map[string]*backlog{}, skippedKeys: map[string][]byte{}, recurrencesSemaphore: make(chan struct{}, 1),
		deferredLimit: maxDeferredCount, deferredOverflows: map[blockage]deferredOverflow{},
	}
	r.pauseWarnings.Interval = pauseWarningInterval
	r.recurrences.Store(&recurrences{isStored: true})
	r.registerMetrics()
	return r
}

// Run returns when ctx has ended and the running jobs have finished.
func (r *Runner) Run(ctx context.Context) {
	defer r.tasks.Wait()
	r.suspectOverdueJobs()
	r.tasks.Go(func() { r.maintainRecurrences(ctx) })
	r.tasks.Go(func() { r.maintainFailedCount(ctx) })
	r.tasks.Go(func() { repeatUntilDone(ctx, func() { r.retryDeferredJobs(ctx) }) })
	timer := time.NewTimer(maxSleep)
	defer timer.Stop()
	for ctx.Err() == nil {
		r.lowestKey = findLowerKey(r.lowestKey, r.watcher.takeLowestKey())
		delay := maxSleep
		if r.resumeSkippedRegions(); len(r.skippedKeys) > 0 {
			delay = routeCheckInterval
		}
		if r.lowestKey != nil {
			delay = min(delay, max(time.Until(jobstore.GetDueTime(r.lowestKey)), time.Until(r.nextLook)))
		}
		if delay <= 0 {
			if err := r.dispatchPage(ctx); err != nil {
				r.Logger.Warn("could not read the scheduled mutations", "error", err)
				r.nextLook = time.Now().Add(takeoverDelay)
			}
			continue
		}
		timer.Reset(delay)
		select {
		case <-ctx.Done():
		case <-timer.C:
		case <-r.watcher.wakeUp:
		}
	}
}

// dispatchPage starts the due jobs of one page, and raises lowestKey beyond them.
func (r *Runner) dispatchPage(ctx context.Context) error {
	if r.Catalog.CheckReady() != nil { // a server that waits for a deploy changes nothing
		r.nextLook = time.Now().Add(standbyLookInterval)
		return nil
	}
	if r.skipLeaderlessRegion() {
		return nil
	}
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return err
	}
	stampTime := time.Now()
	page := kv.ReadRange{Span: kv.Span{Start: r.lowestKey, End: jobstore.QueueSpan.End}, Limit: pageSize, IgnoresLocks: true}
	// Each action that has ended leaves a tombstone at the end of its lease. A scan passes those only after a horizon without jobs.
	if !bytes.Equal(r.lowestKey, r.lastHorizon) {
		page.Span.End = jobstore.NewTimeBound(time.Now().Add(scanHorizon))
	}
	isStandby := r.isStandby()
	if isStandby {
		page.Limit = 1
	}
	results, err := r.readPage(at, page)
	if results == nil {
		return err
	}
	// A locked key may be about to get a job. Only its own attempt waits for the lock, which may be in doubt.
	keys := slices.Clone(results[0].LockedKeys)
	functionNames := map[string]string{} // of the pending jobs, by key
	for _, pair := range results[0].Pairs {
		keys = append(keys, bytes.Clone(pair.Key)) // a deferred job must not retain the page
		functionNames[string(pair.Key)] = jobstore.GetPendingFunction(pair)
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		if r.lowestKey = key; time.Until(jobstore.GetDueTime(key)) > 0 {
			return nil
		}
		if remaining := getTimeUntilDue(key, at); remaining > 0 {
			r.nextLook = stampTime.Add(min(max(remaining, time.Millisecond), standbyLookInterval))
			return nil
		}
		_, isLocked := slices.BinarySearchFunc(results[0].LockedKeys, key, bytes.Compare)
		if isStandby && !r.tryTakeOver(key, at) {
			return nil
		}
		isStandby = false
		if r.claimJob(key) && !r.tryJoinBacklog(functionNames[string(key)], key) && !r.startJob(ctx, key, isLocked) {
			return nil
		}
	}
	if r.lowestKey = results[0].ResumeKey; r.lowestKey == nil && !bytes.Equal(page.Span.End, jobstore.QueueSpan.End) {
		r.lowestKey, r.lastHorizon = page.Span.End, page.Span.End
	}
	return nil
}

func (r *Runner) isStandby() bool { return r.lead.Load() < 0 }

// tryTakeOver ends the standby if key has been the oldest due job for takeoverDelay, or is overdue by that much without
// a heartbeat. Otherwise it sets the next look.
func (r *Runner) tryTakeOver(key []byte, at kv.Stamp) bool {
	now := time.Now()
	if !bytes.Equal(key, r.watchedKey) {
		// The jitter lets one standby take over before the others.
		r.watchedKey, r.takeoverTime = key, now.Add(takeoverDelay+rand.N(takeoverDelay/2))
	}
	if remaining := r.takeoverTime.Sub(now); remaining > 0 && (now.Sub(jobstore.GetDueTime(key)) < takeoverDelay || r.hasHeartbeat(at)) {
		r.nextLook = now.Add(min(remaining, standbyLookInterval))
		return false
	}
	r.lead.Store(0)
	r.suspectOverdueJobs()
	return true
}

// claimJob reports whether key was unclaimed.
func (r *Runner) claimJob(key []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, wasClaimed := r.claims[string(key)]
	r.claims[string(key)] = wasClaimed
	return !wasClaimed
}

// startJob waits for a free slot, and reports false if ctx ended first. wasLocked means that key may never have had a job,
// or that this server has just committed it, so that its absence is no sign of another server.
func (r *Runner) startJob(ctx context.Context, key []byte, wasLocked bool) bool {
	select {
	case r.slots <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	r.tasks.Go(func() {
		result, leased, err := r.runAttempt(ctx, key)
		if shortage, lacksCapacity := errors.AsType[noCapacityError](err); lacksCapacity {
			r.addToBacklog(ctx, shortage, key)
			return
		}
		r.recordOutcome(key, wasLocked, result, err)
		if result == outcomeLeased {
			leased.run(ctx)
		}
	})
	return true
}

func (r *Runner) recordOutcome(key []byte, wasLocked bool, result outcome, err error) {
	if result == outcomeLost && wasLocked {
		r.releaseClaim(key, result)
		return
	}
	r.outcomes.WithLabelValues(string(result)).Inc()
	switch result {
	case outcomeRetried:
		r.deferJob(key, wasLocked, err)
		return
	case outcomeLost:
		r.lead.Store(max(r.lead.Load()-1, -maxLead))
	default:
		r.lead.Store(min(r.lead.Load()+1, maxLead))
		if time.Since(jobstore.GetDueTime(key)) >= takeoverDelay/2 {
			r.heartbeats.Do(func() { r.tasks.Go(r.writeHeartbeat) })
		}
	}
	if result == outcomeCommitted || result == outcomeLeased {
		r.delay.Observe(time.Since(jobstore.GetDueTime(key)).Seconds())
	}
	r.releaseClaim(key, result)
}

// releaseClaim moves the scan back to key if it may have a job. A scan that skipped the key can have seen a job
// which committed after the snapshot of an attempt that found none.
func (r *Runner) releaseClaim(key []byte, result outcome) {
	r.mutex.Lock()
	wasSkipped := r.claims[string(key)]
	delete(r.claims, string(key))
	r.mutex.Unlock()
	if result == outcomeRetried || result == outcomeLost && wasSkipped {
		r.watcher.reportKey(key)
	}
}

// repeatUntilDone calls step every maintenanceInterval until ctx ends.
func repeatUntilDone(ctx context.Context, step func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(maintenanceInterval):
			step()
		}
	}
}
