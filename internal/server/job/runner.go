// Package job runs scheduled mutations.
//
// A job has a key that sorts by due time (see package jobstore). The transaction that runs it reads
// and deletes that key, so it commits once however many servers try, and never after a cancellation.
// An attempt that fails moves the job to a later key, or in the end to the failed jobs. Only a commit
// or a cancellation deletes it. The rest of the Runner only saves work:
//
//   - A server sleeps until the lowest key that can hold a job is due. The change feed lowers that
//     key, so an idle server reads nothing, and no scan passes the tombstones of earlier jobs.
//   - A server that loses jobs to another stands by. It runs jobs again only when the oldest due
//     one stays in place for takeoverDelay.
package job

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/mutation"
)

const (
	maxConcurrentCount = 128
	pageSize           = 512
	maxLead            = 8
	storageTimeout     = 10 * time.Second
	// takeoverDelay is also the delay before an undecided attempt is repeated.
	takeoverDelay = time.Second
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
}

// Config holds the dependencies of a Runner. Registerer may be nil.
type Config struct {
	Watcher    *Watcher
	Transactor *mutation.Transactor
	Catalog    Catalog
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// RetryDelays holds the delay after each failed attempt but the last. nil selects the default.
	RetryDelays []time.Duration
}

// Runner runs the jobs that are due.
type Runner struct {
	Config
	metrics
	gate        gate
	recurrences atomic.Pointer[recurrences] // as last stored

	slots chan struct{} // one element per running job
	tasks sync.WaitGroup
	// lead is the number of jobs that this server ran minus the number that it lost, clamped to
	// ±maxLead. Below zero, the server stands by. It is a heuristic, so updates may race.
	lead atomic.Int64

	mutex     sync.Mutex
	isClaimed map[string]bool // by key: running here, or waiting for a retry

	// The task of Run owns these fields.
	lowestKey  []byte // no unclaimed job is below it; nil if there is none at all
	watchedKey []byte // the oldest due job at the last look of a standby
	nextLook   time.Time
}

// NewRunner returns a Runner on which Run has yet to be called.
func NewRunner(config Config) *Runner {
	if config.RetryDelays == nil {
		config.RetryDelays = defaultRetryDelays
	}
	r := &Runner{
		Config: config, gate: gate{freeCount: getGateCapacity()},
		slots: make(chan struct{}, maxConcurrentCount), isClaimed: map[string]bool{},
	}
	r.recurrences.Store(new(recurrences))
	r.registerMetrics()
	return r
}

// Run returns when ctx has ended and the running jobs have finished.
func (r *Runner) Run(ctx context.Context) {
	defer r.tasks.Wait()
	r.tasks.Go(func() { r.maintainRecurrences(ctx) })
	r.tasks.Go(func() { r.maintainFailedCount(ctx) })
	timer := time.NewTimer(maxSleep)
	defer timer.Stop()
	for ctx.Err() == nil {
		r.lowestKey = findLowerKey(r.lowestKey, r.Watcher.takeLowestKey())
		delay := maxSleep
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
		case <-r.Watcher.wakeUp:
		}
	}
}

// dispatchPage starts the due jobs of one page, and raises lowestKey beyond them.
func (r *Runner) dispatchPage(ctx context.Context) error {
	store := r.Watcher.Store
	at, err := store.GetFreshStamp(storageTimeout)
	if err != nil {
		return err
	}
	page := kv.ReadRange{Span: kv.Span{Start: r.lowestKey, End: jobstore.QueueSpan.End}, Limit: pageSize}
	isStandby := r.lead.Load() < 0
	if isStandby {
		page.Limit = 1
	}
	results, err := store.Read(at, []kv.ReadRange{page}, storageTimeout)
	if err != nil {
		return err
	}
	for _, pair := range results[0].Pairs {
		if r.lowestKey = pair.Key; time.Until(jobstore.GetDueTime(pair.Key)) > 0 {
			return nil
		}
		if isStandby && !bytes.Equal(pair.Key, r.watchedKey) {
			// The jitter lets one standby take over before the others.
			r.watchedKey, r.nextLook = pair.Key, time.Now().Add(takeoverDelay+rand.N(takeoverDelay/2))
			return nil
		}
		if isStandby {
			r.lead.Store(0)
		}
		if !r.startJob(ctx, pair.Key) {
			return nil
		}
	}
	r.lowestKey = results[0].ResumeKey
	return nil
}

// startJob waits for a free slot, and reports false if ctx ended first.
func (r *Runner) startJob(ctx context.Context, key []byte) bool {
	r.mutex.Lock()
	wasClaimed := r.isClaimed[string(key)]
	r.isClaimed[string(key)] = true
	r.mutex.Unlock()
	if wasClaimed {
		return true
	}
	select {
	case r.slots <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	r.tasks.Go(func() {
		outcome := r.runJob(ctx, key)
		<-r.slots
		r.recordOutcome(key, outcome)
	})
	return true
}

func (r *Runner) recordOutcome(key []byte, result outcome) {
	r.outcomes.WithLabelValues(string(result)).Inc()
	switch result {
	case outcomeRetried:
		time.AfterFunc(takeoverDelay, func() {
			r.releaseClaim(key)
			r.Watcher.reportKey(key)
		})
		return
	case outcomeLost:
		r.lead.Store(max(r.lead.Load()-1, -maxLead))
	default:
		r.lead.Store(min(r.lead.Load()+1, maxLead))
	}
	if result == outcomeCommitted {
		r.delay.Observe(time.Since(jobstore.GetDueTime(key)).Seconds())
	}
	r.releaseClaim(key)
}

func (r *Runner) releaseClaim(key []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.isClaimed, string(key))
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
