package job

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/jobstore"
)

// maxFailedCount bounds the scan that counts failed jobs.
const maxFailedCount = 10_000

type metrics struct {
	outcomes    *prometheus.CounterVec
	delay       prometheus.Histogram
	failedCount prometheus.Gauge
}

func (r *Runner) registerMetrics() {
	factory := promauto.With(r.Registerer)
	r.metrics = metrics{
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "readset_scheduled_mutations_total", Help: "Attempts to run a scheduled mutation, by outcome.",
		}, []string{"outcome"}),
		delay: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "readset_scheduled_mutation_delay_seconds", Help: "Time from the due time of a scheduled mutation to its commit.",
			Buckets: prometheus.ExponentialBuckets(0.005, 4, 9),
		}),
		failedCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "readset_scheduled_mutations_failed", Help: "Scheduled mutations that the cluster keeps as failed, up to 10,000.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "readset_scheduled_mutation_overdue_seconds", Help: "Time since the oldest scheduled mutation that this server is trying to run was due.",
	}, r.measureOverdueSeconds)
}

func (r *Runner) measureOverdueSeconds() (seconds float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now().Add(-kv.GetClockLag(r.Store))
	for key := range r.claims {
		seconds = max(seconds, now.Sub(jobstore.GetDueTime([]byte(key))).Seconds())
	}
	return seconds
}

// maintainFailedCount reads storage only after the failed jobs may have changed.
func (r *Runner) maintainFailedCount(ctx context.Context) {
	repeatUntilDone(ctx, func() {
		if !r.watcher.haveFailedJobsChanged.Swap(false) {
			return
		}
		failedCount := 0
		err := r.visitPairs([]kv.Span{jobstore.FailedSpan}, func(kv.Pair) (bool, error) {
			failedCount++
			return failedCount < maxFailedCount, nil
		})
		if err != nil {
			r.watcher.haveFailedJobsChanged.Store(true)
			return
		}
		r.failedCount.Set(float64(failedCount))
	})
}
