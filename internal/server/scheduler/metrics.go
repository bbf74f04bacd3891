package scheduler

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/base/stage"
	"github.com/readset/readset/internal/cluster/kv"
)

type metrics struct {
	runs, firstRuns, repeatedRuns, abortedRuns, failedRuns, relabels, staleNotices, runSeconds prometheus.Counter
	patches, patchChecks, patchMismatches                                                      prometheus.Counter
	rerunSeconds, joinSeconds, firstResultSeconds                                              prometheus.Observer
	pushLatency                                                                                prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, s *Scheduler) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := metrics{
		firstRuns:          newCounter("readset_query_first_runs_total", "Runs that gave a query its first result."),
		runs:               newCounter("readset_query_runs_total", "Completed runs of queries: first runs and re-runs."),
		abortedRuns:        newCounter("readset_query_aborted_runs_total", "Runs abandoned to wait for a frontier."),
		repeatedRuns:       newCounter("readset_query_repeated_runs_total", "Attempts of first runs that ended at a cache miss."),
		failedRuns:         newCounter("readset_query_failed_runs_total", "Runs that ended in a timeout, a limit or another unlabeled error."),
		relabels:           newCounter("readset_query_relabels_total", "Results that got a higher label without a run."),
		patches:            newCounter("readset_query_patches_total", "Results that were patched instead of computed by a run."),
		patchChecks:        newCounter("readset_query_patch_checks_total", "Patched results that were compared with a run."),
		patchMismatches:    newCounter("readset_query_patch_mismatches_total", "Patched results that differed from a run, which turns patching off for the function."),
		staleNotices:       newCounter("readset_stale_notices_total", "Subscriptions told that their label cannot advance."),
		runSeconds:         newCounter("readset_query_run_seconds_total", "Duration of completed runs, storage waits included."),
		rerunSeconds:       stage.NewObserver(registerer, "rerun"),
		joinSeconds:        stage.NewObserver(registerer, "join"),
		firstResultSeconds: stage.NewObserver(registerer, "first_result"),
		pushLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "readset_commit_to_push_seconds",
			Help:    "Time from a commit timestamp to the delivery of a query's result to its last subscriber.",
			Buckets: []float64{.001, .002, .005, .01, .02, .05, .1, .25, .5, 1, 2, 5, 10},
		}),
	}
	if registerer != nil {
		registerer.MustRegister(gaugeCollector{s})
	}
	return m
}

func (m *metrics) recordRun(runTime time.Duration, isFirst bool) {
	m.runSeconds.Add(runTime.Seconds())
	m.runs.Inc()
	if isFirst {
		m.firstRuns.Inc()
	}
}

func (m *metrics) recordPush(now time.Time, commitTimestamp kv.Timestamp) {
	m.pushLatency.Observe(max(0, now.Sub(time.UnixMicro(int64(commitTimestamp))).Seconds()))
}

// gaugeCollector exports a Summary.
type gaugeCollector struct {
	scheduler *Scheduler
}

func (c gaugeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c gaugeCollector) Collect(output chan<- prometheus.Metric) {
	summary := c.scheduler.GetSummary()
	emit := func(name, help string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
	}
	emit("readset_subscriptions", "Open subscriptions.", float64(summary.SubscriptionCount))
	emit("readset_queries", "Distinct queries, which subscriptions share.", float64(summary.QueryCount))
	emit("readset_subscription_intervals", "Spans read, summed over subscriptions: the count before any sharing.", float64(summary.SubscriptionIntervalCount))
	emit("readset_query_intervals", "Intervals in the index, summed over queries.", float64(summary.QueryIntervalCount))
	emit("readset_distinct_intervals", "Distinct intervals in the index.", float64(summary.DistinctIntervalCount))
	emit("readset_interval_index_bytes", "Memory of the interval index.", float64(summary.IndexBytes))
	emit("readset_push_queue_delay_seconds", "How long the first re-run or write that is due has waited for a worker.", summary.PushDelaySeconds)
	emit("readset_frontier_lag_seconds", "How far the lowest frontier is behind the present. It also rises while the timestamp oracle is silent.", summary.FrontierLagSeconds)
	holder := "none"
	if summary.FrontierLagSeconds >= 1 {
		holder = summary.FrontierHolder
	}
	output <- prometheus.MustNewConstMetric(holderDescription, prometheus.GaugeValue, 1, holder)
}

var holderDescription = prometheus.NewDesc("readset_frontier_holder_info",
	"The region, transaction or oracle that holds the lowest frontier, if that is a second or more behind.", []string{"holder"}, nil)
