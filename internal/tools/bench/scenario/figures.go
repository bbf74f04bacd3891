package scenario

import (
	"fmt"
	"path/filepath"

	"github.com/readset/readset/internal/tools/bench/checker"
)

// Figures describes the dispatch traffic of one period. CPU is in busy cores.
type Figures struct {
	Seconds float64 `json:"seconds"`
	// GoodputPerSecond counts the commits that were answered within the period.
	GoodputPerSecond float64 `json:"goodputPerSecond"`
	Answer           Latency `json:"answer"`
	Delivery         Latency `json:"delivery"`
	PushDelay        Latency `json:"pushDelay"`
	GeneratorLag     Latency `json:"generatorLag"`
	RefusalCount     int64   `json:"refusalCount"` // attempts that had to be retried
	ReconnectCount   int64   `json:"reconnectCount"`
	DepartureCount   int64   `json:"departureCount"` // reconnects other than returns to the preferred server

	StorageCPUCores            float64 `json:"storageCpuCores"`
	SubscriptionServerCPUCores float64 `json:"subscriptionServerCpuCores"`
	GeneratorCPUCores          float64 `json:"generatorCpuCores"`
}

func (p period) makeFigures(findings *checker.Findings) Figures {
	statistics, seconds, before, after := &findings.Windows[p.windowIndex], p.getSeconds(), p.start, p.end
	all := statistics.MergeClasses(includeAll)
	return Figures{
		Seconds: divide(seconds, 1.0), GoodputPerSecond: divide(statistics.Goodput, seconds),
		Answer: summarize(all.Answer), Delivery: summarize(all.Delivery),
		PushDelay: summarize(statistics.PushDelay), GeneratorLag: summarize(statistics.GeneratorLag),
		RefusalCount: after.totals.Retries - before.totals.Retries, ReconnectCount: after.totals.SocketLosses - before.totals.SocketLosses,
		DepartureCount:             after.totals.Departures - before.totals.Departures,
		StorageCPUCores:            divide(after.usage.Storage.CPUSeconds-before.usage.Storage.CPUSeconds, seconds),
		SubscriptionServerCPUCores: divide(after.usage.Servers.CPUSeconds-before.usage.Servers.CPUSeconds, seconds),
		GeneratorCPUCores:          divide((after.totals.CPUTime - before.totals.CPUTime).Seconds(), seconds),
	}
}

// figureColumns is the header for Figures.formatColumns.
const figureColumns = "goodput/s\tanswer p99\tdelivery p99\tpush delay p99\trefusals\treconnects\tstorage cores\tserver cores\tgenerator lag p99"

func (f Figures) formatColumns() string {
	return fmt.Sprintf("%.0f\t%s\t%s\t%s\t%d\t%d\t%.2f\t%.2f\t%s", f.GoodputPerSecond, f.Answer.P99, f.Delivery.P99, f.PushDelay.P99,
		f.RefusalCount, f.ReconnectCount, f.StorageCPUCores, f.SubscriptionServerCPUCores, f.GeneratorLag.P99)
}

// takeLateUpdates removes the late updates from the violations of an overloaded run, and returns their count.
func takeLateUpdates(findings *checker.Findings) (count int64) {
	if late := findings.Violations[checker.LateUpdate]; late != nil {
		count = late.Count
	}
	delete(findings.Violations, checker.LateUpdate)
	return count
}

// forSubrun returns the options of one of several runs, each on a fresh cluster. They share a seed.
func (o *Options) forSubrun(name string) Options {
	o.applyDefaultSeed()
	options := *o
	for _, directory := range []*string{&options.DataDirectory, &options.ProfileDirectory} {
		if *directory != "" {
			*directory = filepath.Join(*directory, name)
		}
	}
	options.Logger = o.Logger.With("run", name)
	return options
}

// merge adds the verdict of a subrun.
func (v *Verdict) merge(other Verdict) {
	sum := &checker.Findings{}
	for _, part := range []Verdict{*v, other} {
		sum.Merge(&checker.Findings{
			Violations: part.Violations, CheckedResultCount: part.CheckedResultCount, CheckedReplyCount: part.CheckedReplyCount,
			UnansweredCount: part.UnansweredCount, UnverifiableCount: part.UnverifiableCount, InfiniteDeliveries: part.InfiniteDeliveries,
		})
	}
	merged := summarizeFindings(sum)
	merged.ClockError, merged.MissedBounds = max(v.ClockError, other.ClockError), append(v.MissedBounds, other.MissedBounds...)
	*v = merged
}
