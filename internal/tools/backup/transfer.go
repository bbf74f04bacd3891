package backup

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// Unless Options.Concurrency is set, so many key ranges are in progress for each storage node. A restore has the cluster to itself.
	backupRangesPerStore  = 2
	restoreRangesPerStore = 4
	// DefaultTimeout outlasts the restart of a majority.
	DefaultTimeout = 2 * time.Minute
	// DefaultRemovalPause is the default of Options.RemovalPause.
	DefaultRemovalPause = time.Hour
	retryDelay          = 50 * time.Millisecond
)

// Options configures Create, Verify and Restore.
type Options struct {
	// Concurrency is the number of key ranges or files in progress at once. If it is 0, it follows the size of the cluster.
	Concurrency int
	// ShouldResume makes Create continue an interrupted backup, at the timestamp of that.
	ShouldResume bool
	// Timeout bounds each request to the cluster, with its retries.
	Timeout time.Duration
	// AllowsRepeatedRequests lets Restore accept a backup after which a retried mutation could run twice.
	AllowsRepeatedRequests bool
	// RemovalPause is how long after Restore storage keeps the restored state, with the rows that have expired since the backup.
	RemovalPause time.Duration
	// VariablesKey encrypts and decrypts the values of variables. If it is empty, they are neither copied nor restored.
	VariablesKey string
	// Time is the time of a continuous backup that Verify and Restore use, in a form of kv.ParseTime. It is empty for the newest.
	Time string
	// OnProgress is called, one call at a time, whenever a part of a phase is done. It may be nil.
	OnProgress func(Progress)
}

// Progress describes a running phase.
type Progress struct {
	Phase        string
	DoneFraction float64
	DataBytes    int64
}

func (o Options) getTimeout() time.Duration { return cmp.Or(o.Timeout, DefaultTimeout) }

// getConcurrency without a cluster is that of reading files.
func (o Options) getConcurrency() int {
	return cmp.Or(o.Concurrency, min(max(runtime.GOMAXPROCS(0), 4), 16))
}

// scaleConcurrency stays within what this machine's processors can serve.
func (o *Options) scaleConcurrency(status *wire.Status, rangesPerStore int) {
	o.Concurrency = cmp.Or(o.Concurrency, max(4, min(rangesPerStore*status.Info.CountActiveStores(), 2*runtime.GOMAXPROCS(0))))
}

// phase reports its progress. Work is counted in any one unit.
type phase struct {
	mutex               sync.Mutex
	report              func(Progress)
	progress            Progress
	doneWork, totalWork int64
}

func (o Options) startPhase(name string) *phase {
	return &phase{report: o.OnProgress, progress: Progress{Phase: name}}
}

// addWork precedes every call of finishWork.
func (p *phase) addWork(work int64) { p.totalWork += work }

func (p *phase) finishWork(work, dataBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.doneWork, p.progress.DataBytes = p.doneWork+work, p.progress.DataBytes+dataBytes
	if p.progress.DoneFraction = float64(p.doneWork) / float64(p.totalWork); p.report != nil {
		p.report(p.progress)
	}
}

// runSilently calls task for each index below count, until one fails.
func (o Options) runSilently(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(o.getConcurrency())
	for index := 0; index < count && taskContext.Err() == nil; index++ {
		tasks.Go(func() error { return task(taskContext, index) })
	}
	return cmp.Or(tasks.Wait(), context.Cause(ctx))
}

// runPhase is runSilently for tasks of similar size, each of which reports its bytes to addBytes.
func (o Options) runPhase(
	ctx context.Context, name string, count int, task func(ctx context.Context, index int, addBytes func(int64)) error,
) error {
	progress := o.startPhase(name)
	progress.addWork(int64(count))
	return o.runSilently(ctx, count, func(ctx context.Context, index int) error {
		err := task(ctx, index, func(dataBytes int64) { progress.finishWork(0, dataBytes) })
		if err == nil {
			progress.finishWork(1, 0)
		}
		return err
	})
}

func isTransient(err error) bool {
	return errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrOverloaded) || errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrOutcomeUnknown)
}

// retryRequest repeats an idempotent request while the cluster is busy or failing over. Each attempt
// is short, so that the end of ctx is noticed.
func (o Options) retryRequest(ctx context.Context, attempt func(timeout time.Duration) error) error {
	for deadline := time.Now().Add(o.getTimeout()); ctx.Err() == nil; time.Sleep(retryDelay) {
		err := attempt(min(o.getTimeout(), 10*time.Second))
		if !isTransient(err) || time.Now().After(deadline) {
			return err
		}
	}
	return context.Cause(ctx)
}
