package scenario

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/generator"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

// OverloadedLatency is the p99 delivery latency from which a run counts as overloaded, so that P5
// lets its updates be late.
const OverloadedLatency = time.Second

// DispatchOptions configures RunDispatch.
type DispatchOptions struct {
	Options
	Duration   time.Duration
	RateFactor float64
	// RoundTrip, unless it is 0, is added between any two nodes or clients. The run must be inside testbed.RunInOwnNetwork.
	RoundTrip time.Duration
}

// DispatchReport holds the figures of the measured period. CPU is in busy cores.
type DispatchReport struct {
	Setup
	Verdict
	Seconds   float64      `json:"seconds"`
	RoundTrip Milliseconds `json:"emulatedRoundTripMs,omitempty"`
	// LateUpdateCount is the updates that took over 2 s in an overloaded run. In any other run they are violations.
	LateUpdateCount int64 `json:"lateUpdateCount"`

	ClaimToBoardP99 Milliseconds               `json:"claimToBoardP99Ms"`
	ClaimToBoard    Latency                    `json:"claimToBoard"`
	Delivery        Latency                    `json:"delivery"`
	Mutations       map[string]MutationLatency `json:"mutations"`
	FirstResult     Latency                    `json:"firstResult"`
	GeneratorLag    Latency                    `json:"generatorLag"`

	SubscriptionCount int64 `json:"subscriptionCount"`
	// IntervalCount is counted by the model before sharing; DistinctIntervalCount is the sum over the servers' indexes.
	IntervalCount           int64   `json:"intervalCount"`
	DistinctIntervalCount   int64   `json:"distinctIntervalCount"`
	CommitsPerSecond        float64 `json:"commitsPerSecond"`
	PushesPerSecond         float64 `json:"pushesPerSecond"`
	BytesPerPush            float64 `json:"bytesPerPush"` // all received bytes, replies included
	ChangedResultsPerCommit float64 `json:"changedResultsPerCommit"`
	RerunsPerSecond         float64 `json:"rerunsPerSecond"`
	RerunsPerCommit         float64 `json:"rerunsPerCommit"`
	PatchesPerCommit        float64 `json:"patchesPerCommit"`
	StorageReadsPerSecond   float64 `json:"storageReadsPerSecond"`
	// OneParticipantShare is the fraction of the storage transactions that committed in a single region.
	OneParticipantShare float64 `json:"oneParticipantShare"`
	RefusalCount        int64   `json:"refusalCount"` // attempts that had to be retried

	ServerCPUCores             float64 `json:"serverCpuCores"` // both tiers
	StorageCPUCores            float64 `json:"storageCpuCores"`
	SubscriptionServerCPUCores float64 `json:"subscriptionServerCpuCores"`
	GeneratorCPUCores          float64 `json:"generatorCpuCores"`
	SubscriptionsPerCore       float64 `json:"subscriptionsPerCore"`
	StoragePeakMemory          int64   `json:"storagePeakMemoryMiB"`
	ServerPeakMemory           int64   `json:"subscriptionServerPeakMemoryMiB"`

	Timeline []Second `json:"timeline"`
}

// MutationLatency is measured from the scheduled send of one kind of mutation.
type MutationLatency struct {
	Answer   Latency `json:"answer"`
	Delivery Latency `json:"delivery"`
}

// Second describes the mutations that were scheduled, and the sockets that were lost, in one second.
type Second struct {
	RunSecond    int          `json:"runSecond"`
	UnixMillis   int64        `json:"unixMs"`
	Commits      int64        `json:"commits"`
	Goodput      int64        `json:"goodput"` // commits that were answered in this second
	Refusals     int64        `json:"refusals"`
	Pushes       int64        `json:"pushes"`
	DeliveryP99  Milliseconds `json:"deliveryP99Ms"`
	MaxPushDelay Milliseconds `json:"maxPushDelayMs"`
	MaxAnswer    Milliseconds `json:"maxAnswerMs"`
	MaxResume    Milliseconds `json:"maxResumeMs"`
	ClaimToBoard Latency      `json:"claimToBoard"`
}

func (r *run) makeTimeline(findings *checker.Findings, start, end history.Time) (timeline []Second) {
	for index := int(start / time.Second); index <= int(end/time.Second) && index < len(findings.Timeline); index++ {
		second := &findings.Timeline[index]
		timeline = append(timeline, Second{
			RunSecond: index, UnixMillis: r.pool.GetWallTime(time.Duration(index) * time.Second).UnixMilli(),
			Commits: second.Commits, Goodput: second.Goodput, Refusals: second.Refusals, Pushes: second.Pushes,
			DeliveryP99:  Milliseconds(second.Delivery.GetPercentile(99)),
			MaxPushDelay: Milliseconds(second.MaxPushDelay), MaxAnswer: Milliseconds(second.MaxAnswer), MaxResume: Milliseconds(second.MaxResume),
			ClaimToBoard: summarize(second.ClaimToBoard),
		})
	}
	return timeline
}

// newDelayedVariant returns the plain variant if roundTrip is 0.
func newDelayedVariant(roundTrip time.Duration) (variant, error) {
	if roundTrip < 0 {
		return variant{}, fmt.Errorf("--round-trip is %s; it must not be negative", roundTrip)
	}
	if roundTrip == 0 {
		return variant{}, nil
	}
	return variant{hasOwnAddresses: true, prepare: func(ctx context.Context, r *run) error {
		restore, err := testbed.ImpairLinks(ctx, testbed.AllHosts, testbed.AnyPeer, testbed.LinkConditions{Delay: roundTrip / 2})
		if err == nil {
			r.addCleanup(func() { _ = restore() }) // the namespace ends with the run
		}
		return err
	}}, nil
}

// RunDispatch measures the steady workload.
func RunDispatch(ctx context.Context, options DispatchOptions) (*DispatchReport, error) {
	if options.Duration < time.Second || !(options.RateFactor > 0) {
		return nil, fmt.Errorf("--duration is %s and --rate-factor is %g; they must be at least 1s and positive", options.Duration, options.RateFactor)
	}
	delayed, err := newDelayedVariant(options.RoundTrip)
	if err != nil {
		return nil, err
	}
	return withRun(ctx, options.Options, delayed, func(ctx context.Context, r *run) (*DispatchReport, error) {
		if err := r.pool.SetLoad(ctx, generator.Load{RateFactor: options.RateFactor}); err != nil {
			return nil, err
		}
		r.Logger.Info("measure", "duration", options.Duration)
		measured, err := r.measureProfiledPeriod(ctx, "", options.Duration)
		if err != nil {
			return nil, err
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		report := r.makeDispatchReport(findings, measured)
		report.RoundTrip = Milliseconds(options.RoundTrip)
		return report, nil
	})
}

func (r *run) makeDispatchReport(findings *checker.Findings, measured period) *DispatchReport {
	statistics, seconds := &findings.Windows[measured.windowIndex], measured.getSeconds()
	before, after := measured.start, measured.end
	reruns := after.usage.Reruns - before.usage.Reruns
	storageCPU := after.usage.Storage.CPUSeconds - before.usage.Storage.CPUSeconds
	serverCPU := after.usage.Servers.CPUSeconds - before.usage.Servers.CPUSeconds
	report := &DispatchReport{
		Setup: r.setup, Seconds: divide(seconds, 1.0),
		ClaimToBoard: summarize(statistics.ClaimToBoard), Delivery: summarize(statistics.MergeClasses(includeAll).Delivery),
		FirstResult: summarize(statistics.FirstResult), GeneratorLag: summarize(statistics.GeneratorLag),
		Mutations: map[string]MutationLatency{},

		SubscriptionCount: findings.SubscriptionCount, IntervalCount: findings.IntervalCount,
		DistinctIntervalCount:   int64(after.usage.DistinctIntervals),
		CommitsPerSecond:        divide(statistics.Commits, seconds),
		PushesPerSecond:         divide(statistics.Pushes, seconds),
		BytesPerPush:            divide(after.totals.ReceivedBytes-before.totals.ReceivedBytes, statistics.Pushes),
		ChangedResultsPerCommit: divide(after.totals.ChangedResults-before.totals.ChangedResults, statistics.Commits),
		RerunsPerSecond:         divide(reruns, seconds),
		RerunsPerCommit:         divide(reruns, statistics.Commits),
		PatchesPerCommit:        divide(after.usage.Patches-before.usage.Patches, statistics.Commits),
		StorageReadsPerSecond:   divide(after.usage.StorageReads-before.usage.StorageReads, seconds),
		OneParticipantShare:     computeOneParticipantShare(before.usage, after.usage),
		RefusalCount:            after.totals.Retries - before.totals.Retries,

		ServerCPUCores:             divide(storageCPU+serverCPU, seconds),
		StorageCPUCores:            divide(storageCPU, seconds),
		SubscriptionServerCPUCores: divide(serverCPU, seconds),
		GeneratorCPUCores:          divide((after.totals.CPUTime - before.totals.CPUTime).Seconds(), seconds),
		SubscriptionsPerCore:       divide(float64(findings.SubscriptionCount)*seconds, storageCPU+serverCPU),
		StoragePeakMemory:          toMebibytes(after.usage.Storage.PeakResidentBytes),
		ServerPeakMemory:           toMebibytes(after.usage.Servers.PeakResidentBytes),

		Timeline: r.makeTimeline(findings, before.at, after.at),
	}
	report.ClaimToBoardP99 = report.ClaimToBoard.P99
	for class, latencies := range statistics.Classes {
		_, name, _ := strings.Cut(class.Kind.GetFunction(), ":")
		if class.IsHub {
			name = "hub " + name
		}
		report.Mutations[name] = MutationLatency{Answer: summarize(latencies.Answer), Delivery: summarize(latencies.Delivery)}
	}
	if time.Duration(report.Delivery.P99) >= OverloadedLatency {
		report.LateUpdateCount = takeLateUpdates(findings)
	}
	report.Verdict = r.makeVerdict(findings)
	return report
}

// WriteText implements Report.
func (r *DispatchReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	writeTable(output, "latency in ms\tcount\tp50\tp99\tp99.9\tmax", func(table io.Writer) {
		writeRow := func(name string, latency Latency) {
			printLine(table, "%s\t%d\t%s\t%s\t%s\t%s", name, latency.Count, latency.P50, latency.P99, latency.P999, latency.Max)
		}
		writeRow("claim to board", r.ClaimToBoard)
		writeRow("any mutation to delivery", r.Delivery)
		for _, name := range slices.Sorted(maps.Keys(r.Mutations)) {
			writeRow(name+" to answer", r.Mutations[name].Answer)
			writeRow(name+" to delivery", r.Mutations[name].Delivery)
		}
		writeRow("subscribe to first result", r.FirstResult)
		writeRow("generator lag", r.GeneratorLag)
	})
	printLine(output, "\n%d subscriptions, %d intervals (%d distinct)", r.SubscriptionCount, r.IntervalCount, r.DistinctIntervalCount)
	printLine(output, "per second: %.0f commits, %.0f pushes of %.0f bytes, %.0f re-runs, %.0f storage reads; %.1f%% of commits have one participant",
		r.CommitsPerSecond, r.PushesPerSecond, r.BytesPerPush, r.RerunsPerSecond, r.StorageReadsPerSecond, 100*r.OneParticipantShare)
	printLine(output, "per commit: %.1f changed results, %.1f re-runs, %.1f patches; %d refusals and %d late updates in %.0f s",
		r.ChangedResultsPerCommit, r.RerunsPerCommit, r.PatchesPerCommit, r.RefusalCount, r.LateUpdateCount, r.Seconds)
	printLine(output, "cores: %.2f storage, %.2f subscription servers, %.2f generator; %.0f subscriptions per server core",
		r.StorageCPUCores, r.SubscriptionServerCPUCores, r.GeneratorCPUCores, r.SubscriptionsPerCore)
	printLine(output, "peak memory: %d MiB storage, %d MiB subscription servers", r.StoragePeakMemory, r.ServerPeakMemory)
	r.Verdict.writeText(output)
}

func computeOneParticipantShare(before, after monitor.Usage) float64 {
	singleCount := after.SingleRegionCommits - before.SingleRegionCommits
	return divide(singleCount, singleCount+after.MultiRegionCommits-before.MultiRegionCommits)
}
