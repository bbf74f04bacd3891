package backup

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/retry"
	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
)

// The defaults of ContinuousOptions.
const (
	DefaultRetention       = 7 * 24 * time.Hour
	DefaultFullInterval    = 24 * time.Hour
	DefaultSegmentInterval = time.Second
)

// maintenanceInterval is how often the archive is listed, to learn whether a full backup or a removal is due.
const maintenanceInterval = 10 * time.Minute

// holdMargin lets a run continue from an earlier segment than another run of the same archive has written, and check its last mark.
const holdMargin = 2 * time.Minute

// ContinuousOptions configures RunContinuous. Logger is required.
type ContinuousOptions struct {
	Options
	// Retention is how far back a restore stays possible.
	Retention time.Duration
	// FullInterval is the time between full backups, which bounds the log that a restore applies.
	FullInterval time.Duration
	// SegmentInterval is the time between segments, which is about what a loss of the cluster loses.
	SegmentInterval time.Duration
	Logger          *slog.Logger
	Registerer      prometheus.Registerer // may be nil
}

// continuousBackup is one run of RunContinuous. One task writes the log, and another the full backups.
type continuousBackup struct {
	ContinuousOptions
	client   *kvclient.Client
	location Location
	// logEnd is the timestamp from which the next segment continues, and logStart the last at which a new log started, or 0.
	logEnd, logStart atomic.Uint64
	// logStarted tells the task of the full backups of a new logStart.
	logStarted chan struct{}
	// completeTime is a time at which the end of the log was current.
	completeTime atomic.Pointer[time.Time]
	isRestorable atomic.Bool
	identity     archiveIdentity // constant once the tasks run

	mutex    sync.Mutex
	lastMark kv.Timestamp // the highest that a file of the archive is known to end at, or 0

	// observedFull is the newest full backup, and observationTime when the task of the full backups first listed it.
	observedFull    kv.Timestamp
	observationTime time.Time
}

// RunContinuous writes a cluster's commits to an archive until ctx ends, with a full backup from time to time. It continues
// where an earlier call ended, on any machine. It waits for storage, and once it has started, it logs and retries every failure.
func RunContinuous(ctx context.Context, client *kvclient.Client, location Location, options ContinuousOptions) error {
	b := &continuousBackup{ContinuousOptions: options, client: client, location: location, logStarted: make(chan struct{}, 1)}
	b.completeTime.Store(new(time.Now()))
	if err := checkVariablesKey(options.VariablesKey); err != nil {
		return err
	}
	if options.Registerer != nil {
		b.registerMetrics()
	}
	log, err := b.openLog(ctx)
	for ; isTransient(err) && ctx.Err() == nil; log, err = b.openLog(ctx) {
		b.Logger.Error("the start has failed, and will be retried", "error", err)
	}
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	tasks.Go(func() {
		b.repeatStep(ctx, "writing the log", min(b.SegmentInterval, maintenanceInterval), nil, log.writeSegment)
	})
	b.repeatStep(ctx, "the full backup or the removal of old files", min(b.FullInterval, maintenanceInterval), b.logStarted, b.maintainArchive)
	tasks.Wait()
	return nil
}

// openLog returns a transient error only after it has waited for storage.
func (b *continuousBackup) openLog(ctx context.Context) (*logWriter, error) {
	if err := b.checkHistoryIsExact(ctx); err != nil {
		return nil, err
	}
	if err := b.openArchive(ctx); err != nil {
		return nil, err
	}
	log := &logWriter{continuousBackup: b, hold: changelog.Hold{Protector: b.client, ID: b.identity.HoldID, Margin: holdMargin}}
	return log, log.resume(ctx)
}

// repeatStep starts step once in each interval, and after each signal. After a failure it backs off, up to a minute.
func (b *continuousBackup) repeatStep(ctx context.Context, activity string, interval time.Duration, signal <-chan struct{}, step func(context.Context) error) {
	for failureCount := 0; ctx.Err() == nil; {
		startTime := time.Now()
		err := step(ctx)
		delay := interval - time.Since(startTime)
		if err == nil {
			failureCount = 0
		} else if ctx.Err() == nil {
			delay, failureCount = min(retryDelay<<min(failureCount, 11), time.Minute), failureCount+1
			b.Logger.Error(activity+" has failed, and will be retried", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-signal:
		case <-time.After(delay):
		}
	}
}

// checkHistoryIsExact keeps a log from having times that cannot be restored exactly. After an upgrade or the restore of an
// earlier release's backup, it waits for a server to record the time from which they can.
func (b *continuousBackup) checkHistoryIsExact(ctx context.Context) error {
	isUnavailable := func(err error) bool {
		return errors.Is(err, kv.ErrUnavailable) || function.ToError(err).Code == errorcode.Unavailable
	}
	return retry.Policy{Timeout: b.getTimeout(), IsTransient: isUnavailable}.Run(ctx, func() error {
		stamp, err := b.client.GetFreshStamp(b.getTimeout())
		if err == nil {
			_, err = catalog.ReadExactStartTime(b.client, stamp)
		}
		return err
	})
}

func (b *continuousBackup) registerMetrics() {
	b.Registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "readset_backup_lag_seconds", Help: "Age of the newest time up to which the log of the continuous backup is complete.",
	}, func() float64 { return time.Since(*b.completeTime.Load()).Seconds() }))
	b.Registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "readset_backup_restorable", Help: "1 if the log continues a finished full backup without a gap.",
	}, func() float64 {
		if b.isRestorable.Load() {
			return 1
		}
		return 0
	}))
}
