package backup

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// DefaultConcurrency is the number of regions or chunks in progress at once.
	DefaultConcurrency = 4
	// DefaultTimeout outlasts the restart of a majority.
	DefaultTimeout = 2 * time.Minute
	// DefaultRemovalPause is the default of Options.RemovalPause.
	DefaultRemovalPause = time.Hour
	retryDelay          = 50 * time.Millisecond
)

// Options configures Create, Verify and Restore.
type Options struct {
	Concurrency int
	// Timeout bounds each request to the cluster, with its retries.
	Timeout time.Duration
	// AllowsRepeatedRequests lets Restore accept a backup after which a retried mutation could run twice.
	AllowsRepeatedRequests bool
	// RemovalPause is how long after Restore storage keeps the rows that have expired since the backup, and all old versions.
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
	Phase                 string
	DoneCount, TotalCount int // of regions or chunks
	DataBytes             int64
}

func (o Options) getTimeout() time.Duration { return cmp.Or(o.Timeout, DefaultTimeout) }

func (o Options) getConcurrency() int { return cmp.Or(o.Concurrency, DefaultConcurrency) }

// runSilently is runPhase without reports of progress.
func (o Options) runSilently(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	o.OnProgress = nil
	return o.runPhase(ctx, "", count, func(ctx context.Context, index int, _ func(int64)) error { return task(ctx, index) })
}

// runPhase calls task for each index below count, until one fails. A task reports its bytes to addBytes.
func (o Options) runPhase(
	ctx context.Context, phase string, count int, task func(ctx context.Context, index int, addBytes func(int64)) error,
) error {
	var mutex sync.Mutex
	progress := Progress{Phase: phase, TotalCount: count}
	report := func(doneCount int, dataBytes int64) {
		mutex.Lock()
		defer mutex.Unlock()
		progress.DoneCount, progress.DataBytes = progress.DoneCount+doneCount, progress.DataBytes+dataBytes
		if o.OnProgress != nil {
			o.OnProgress(progress)
		}
	}
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(o.getConcurrency())
	for index := 0; index < count && taskContext.Err() == nil; index++ {
		tasks.Go(func() error {
			err := task(taskContext, index, func(dataBytes int64) { report(0, dataBytes) })
			if err == nil {
				report(1, 0)
			}
			return err
		})
	}
	return cmp.Or(tasks.Wait(), context.Cause(ctx))
}

// retryRequest repeats an idempotent request while the cluster is busy or failing over. Each attempt
// is short, so that the end of ctx is noticed.
func (o Options) retryRequest(ctx context.Context, attempt func(timeout time.Duration) error) error {
	for deadline := time.Now().Add(o.getTimeout()); ctx.Err() == nil; time.Sleep(retryDelay) {
		err := attempt(min(o.getTimeout(), 10*time.Second))
		isTransient := errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrOverloaded) ||
			errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrOutcomeUnknown)
		if !isTransient || time.Now().After(deadline) {
			return err
		}
	}
	return context.Cause(ctx)
}
