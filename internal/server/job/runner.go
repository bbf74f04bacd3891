// Package job runs scheduled mutations.
//
// A job is a key that sorts by due time (see table.Session.Schedule). The transaction that runs it
// reads and deletes that key, so it commits once however many servers try, and never after a
// cancellation. Everything else here only saves work:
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
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/table"
)

const (
	maxConcurrentCount = 128
	pageSize           = 512
	maxLead            = 8
	storageTimeout     = 10 * time.Second
	// takeoverDelay is also the delay before a failed attempt is repeated.
	takeoverDelay = time.Second
	// maxSleep bounds the effect of a step of the wall clock.
	maxSleep = 10 * time.Second
)

// Config holds the dependencies of a Runner. Registerer may be nil.
type Config struct {
	Watcher    *Watcher
	Transactor *mutation.Transactor
	Catalog    function.Catalog
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Runner runs the jobs that are due.
type Runner struct {
	Config
	outcomes *prometheus.CounterVec
	delay    prometheus.Histogram

	slots chan struct{} // one element per running job
	tasks sync.WaitGroup
	// lead is the number of jobs that this server ran minus the number that it lost, clamped to
	// ±maxLead. Below zero, the server stands by. It is a heuristic, so updates may race.
	lead atomic.Int64

	mutex         sync.Mutex
	isClaimed     map[string]bool // by key: running here, or waiting for a retry
	timeoutCounts map[string]int

	// The task of Run owns these fields.
	lowestKey  []byte // no unclaimed job is below it; nil if there is none at all
	watchedKey []byte // the oldest due job at the last look of a standby
	nextLook   time.Time
}

// NewRunner returns a Runner on which Run has yet to be called.
func NewRunner(config Config) *Runner {
	metrics := promauto.With(config.Registerer)
	return &Runner{
		Config: config,
		outcomes: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "readset_scheduled_mutations_total", Help: "Attempts to run a scheduled mutation, by outcome.",
		}, []string{"outcome"}),
		delay: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "readset_scheduled_mutation_delay_seconds", Help: "Time from the due time of a scheduled mutation to its commit.",
			Buckets: prometheus.ExponentialBuckets(0.005, 4, 9),
		}),
		slots:         make(chan struct{}, maxConcurrentCount),
		isClaimed:     map[string]bool{},
		timeoutCounts: map[string]int{},
	}
}

// Run returns when ctx has ended and the running jobs have finished.
func (r *Runner) Run(ctx context.Context) {
	defer r.tasks.Wait()
	timer := time.NewTimer(maxSleep)
	defer timer.Stop()
	for ctx.Err() == nil {
		r.lowestKey = findLowerKey(r.lowestKey, r.Watcher.takeLowestKey())
		delay := maxSleep
		if r.lowestKey != nil {
			delay = min(delay, max(time.Until(table.GetJobDueTime(r.lowestKey)), time.Until(r.nextLook)))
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
	page := kv.ReadRange{Span: kv.Span{Start: r.lowestKey, End: r.Watcher.span.End}, Limit: pageSize}
	isStandby := r.lead.Load() < 0
	if isStandby {
		page.Limit = 1
	}
	results, err := store.Read(at, []kv.ReadRange{page}, storageTimeout)
	if err != nil {
		return err
	}
	for _, pair := range results[0].Pairs {
		if r.lowestKey = pair.Key; time.Until(table.GetJobDueTime(pair.Key)) > 0 {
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
		outcome := r.runJob(key)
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
		r.delay.Observe(time.Since(table.GetJobDueTime(key)).Seconds())
	}
	r.releaseClaim(key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.timeoutCounts, string(key))
}

func (r *Runner) releaseClaim(key []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.isClaimed, string(key))
}
