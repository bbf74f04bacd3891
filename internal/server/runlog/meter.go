// Package runlog tells an operator what the functions of a server do: metrics for each function, a log line for each slow run,
// and the recent log lines of functions.
package runlog

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/readset/readset/internal/server/function"
)

const (
	// DefaultSlowThreshold is the duration from which a run of a query or a mutation is logged.
	DefaultSlowThreshold = time.Second
	// actionSlowFactor multiplies the threshold of an action, which waits for other services.
	actionSlowFactor = 10
	// maxMeterCount bounds the label function. Only deployed functions have meters, but each deploy may add some.
	maxMeterCount = 1000
	// otherFunctions is the name of the meters that further functions share.
	otherFunctions = "(other)"
)

var bucketBounds = [...]time.Duration{time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond, time.Second, 10 * time.Second}

// Meter counts the runs of one function. A nil Meter counts nothing. It is safe for concurrent use.
type Meter struct {
	// A run of under a millisecond changes only the first three counters, which share a cache line.
	nanoseconds, readCount atomic.Uint64
	runCounts              [len(bucketBounds) + 1]atomic.Uint64
	failureCount           atomic.Uint64

	key           meterKey
	slowThreshold time.Duration
	logger        *slog.Logger
	slowLines     *rate.Limiter
}

type meterKey struct {
	name string
	kind function.Kind
}

// Monitor holds the meters of a server. A nil Monitor has none. It is safe for concurrent use.
type Monitor struct {
	logger        *slog.Logger
	slowThreshold time.Duration
	meters        sync.Map // of *Meter, by meterKey
	meterCount    atomic.Int64
}

// NewMonitor returns a Monitor, which is a prometheus.Collector. A slowThreshold of 0 selects the default.
func NewMonitor(logger *slog.Logger, slowThreshold time.Duration) *Monitor {
	return &Monitor{logger: logger, slowThreshold: cmp.Or(slowThreshold, DefaultSlowThreshold)}
}

// GetMeter requires the name of a function that exists.
func (m *Monitor) GetMeter(name string, kind function.Kind) *Meter {
	if m == nil {
		return nil
	}
	key := meterKey{name, kind}
	if meter, exists := m.meters.Load(key); exists {
		return meter.(*Meter)
	}
	if name != otherFunctions && m.meterCount.Load() >= maxMeterCount {
		return m.GetMeter(otherFunctions, kind)
	}
	const slowLinesPerSecond, slowLineBurst = 1, 10
	created := &Meter{key: key, slowThreshold: m.slowThreshold, logger: m.logger, slowLines: rate.NewLimiter(slowLinesPerSecond, slowLineBurst)}
	if kind.Has(function.Effects) {
		created.slowThreshold *= actionSlowFactor
	}
	meter, exists := m.meters.LoadOrStore(key, created)
	if !exists {
		m.meterCount.Add(1)
	}
	return meter.(*Meter)
}

// GetLogger returns the logger for function.Origin.
func (m *Meter) GetLogger() *slog.Logger {
	if m == nil {
		return nil
	}
	return m.logger
}

// Record counts a run that has returned outcome and err after duration.
func (m *Meter) Record(call *function.Call, outcome *function.Outcome, err error, duration time.Duration) {
	if m == nil {
		return
	}
	bucket := 0
	for bucket < len(bucketBounds) && duration > bucketBounds[bucket] {
		bucket++
	}
	m.runCounts[bucket].Add(1)
	m.nanoseconds.Add(uint64(duration))
	m.readCount.Add(uint64(outcome.ReadCount))
	failure := outcome.Thrown
	if err != nil {
		failure, _ = errors.AsType[*function.Error](err) // any other error only voids the run
	}
	if failure != nil {
		m.failureCount.Add(1)
	}
	if duration >= m.slowThreshold && m.slowLines.Allow() {
		attributes := append(call.ListLogAttributes(), "kind", m.key.kind, "duration", duration.Round(time.Millisecond), "rows_read", outcome.ReadCount)
		if failure != nil {
			attributes = append(attributes, "error", failure.Code)
		}
		m.logger.Warn("slow run", attributes...)
	}
}

// Totals sums the runs of one function since the server started.
type Totals struct {
	Function                          string
	Kind                              function.Kind
	RunCount, FailureCount, ReadCount uint64
	RunTime                           time.Duration
	cumulativeCounts                  map[float64]uint64 // by the bound in seconds
}

// ListTotals returns the Totals of each function that has run, in no order.
func (m *Monitor) ListTotals() (list []Totals) {
	if m == nil {
		return nil
	}
	for _, value := range m.meters.Range {
		meter := value.(*Meter)
		totals := Totals{
			Function: meter.key.name, Kind: meter.key.kind, FailureCount: meter.failureCount.Load(), ReadCount: meter.readCount.Load(),
			RunTime: time.Duration(meter.nanoseconds.Load()), cumulativeCounts: map[float64]uint64{},
		}
		for bucket := range meter.runCounts {
			totals.RunCount += meter.runCounts[bucket].Load()
			if bucket < len(bucketBounds) {
				totals.cumulativeCounts[bucketBounds[bucket].Seconds()] = totals.RunCount
			}
		}
		list = append(list, totals)
	}
	return list
}

var (
	labelNames      = []string{"function", "kind"}
	secondsMetric   = prometheus.NewDesc("readset_function_seconds", "Duration of the runs of each function, with their waits.", labelNames, nil)
	failuresMetric  = prometheus.NewDesc("readset_function_failures_total", "Runs that threw or exceeded a limit.", labelNames, nil)
	readCountMetric = prometheus.NewDesc("readset_function_rows_read_total", "Rows that the runs have read, absent and filtered rows included.", labelNames, nil)
)

// Describe implements prometheus.Collector.
func (*Monitor) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- secondsMetric
	descriptions <- failuresMetric
	descriptions <- readCountMetric
}

// Collect implements prometheus.Collector.
func (m *Monitor) Collect(metrics chan<- prometheus.Metric) {
	for _, totals := range m.ListTotals() {
		labels := []string{totals.Function, totals.Kind.String()}
		metrics <- prometheus.MustNewConstHistogram(secondsMetric, totals.RunCount, totals.RunTime.Seconds(), totals.cumulativeCounts, labels...)
		metrics <- prometheus.MustNewConstMetric(failuresMetric, prometheus.CounterValue, float64(totals.FailureCount), labels...)
		metrics <- prometheus.MustNewConstMetric(readCountMetric, prometheus.CounterValue, float64(totals.ReadCount), labels...)
	}
}
