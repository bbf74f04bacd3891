package scenario

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/generator"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	singleWriteCount   = 5
	repeatedWriteCount = 50
	repeatedWriteGap   = 100 * time.Millisecond
	variantGap         = time.Second // lets the mutations in flight finish before the next variant
	// bystanderPeriod is how long after the last write of a burst bystanders are measured.
	bystanderPeriod = time.Second

	sharedDeliveryBound = time.Second
	bystanderBound      = 250 * time.Millisecond
	resumeBound         = 5 * time.Second
	// A server must deliver this many different results within checker.MaxPushDelay: 200,000 on 12 servers.
	personalizedResultsPerServer = 200_000.0 / 12
)

// HotResults and HotVariants are the values that HotOptions accepts.
var (
	HotResults  = []string{"shared", "personalized", "composed"}
	HotVariants = []string{"single", "claim", "repeated", "deploy", "reconnect", "cold"}
)

// HotOptions configures RunHot. Options.Scale is the load of the bystanders.
type HotOptions struct {
	Options
	SubscriberCount, HerdSocketCount int
	Results, Variants                []string
}

// HotReport has one row for each kind of result and each variant.
type HotReport struct {
	Setup
	Verdict
	SubscriberCount int `json:"subscriberCount"`
	HerdSocketCount int `json:"herdSocketCount"`
	// SteadyP99 is the bystanders' delivery latency before the herd connects.
	SteadyP99                   Milliseconds `json:"steadyP99Ms"`
	SteadyStorageReadsPerSecond float64      `json:"steadyStorageReadsPerSecond"`
	Rows                        []HotRow     `json:"rows"`
}

// HotRow describes the writes of one variant. The variant "subscribe" is the arrival of the herd.
type HotRow struct {
	Result     string  `json:"result"`
	Variant    string  `json:"variant"`
	WriteCount int     `json:"writeCount"`
	Seconds    float64 `json:"seconds"`
	// Delivery runs from a write's scheduled send; its maximum is the last delivery.
	Delivery     Latency      `json:"delivery"`
	BystanderP99 Milliseconds `json:"bystanderP99Ms"`
	// GeneratorLagP99 is the delay in sending the bystanders' mutations, which BystanderP99 includes.
	GeneratorLagP99 Milliseconds `json:"generatorLagP99Ms"`
	// Resume runs from the failure of a server.
	Resume Latency `json:"resume"`
	// The extra counts are above the bystanders' steady rates, and so vary around 0.
	ExtraStorageReads int64 `json:"extraStorageReads"`
	ExtraReruns       int64 `json:"extraReruns"`
	// ExtraCPUSeconds is that of all nodes.
	ExtraCPUSeconds float64 `json:"extraCpuSeconds"`
}

// hotRun measures one kind of result.
type hotRun struct {
	*run
	result string
	// claimCount is the number of claims so far, for all kinds of result.
	claimCount *int
	// deliveryBound is the required time to the last delivery of a single write.
	deliveryBound time.Duration
}

// hotMeasurement is a HotRow before the history is checked.
type hotMeasurement struct {
	HotRow
	hotRun
	whole        period
	burstWindows []int
}

// RunHot measures writes to a row that a herd of subscriptions has read.
func RunHot(ctx context.Context, options HotOptions) (*HotReport, error) {
	options.HerdSocketCount = min(options.HerdSocketCount, options.SubscriberCount)
	if options.HerdSocketCount < 1 {
		return nil, fmt.Errorf("--subscribers and --herd-sockets must be positive")
	}
	if err := checkChoices("--results", options.Results, HotResults); err != nil {
		return nil, err
	}
	if err := checkChoices("--variants", options.Variants, HotVariants); err != nil {
		return nil, err
	}
	claimVariants := slices.DeleteFunc(slices.Clone(options.Variants), func(name string) bool { return name != "claim" })
	if claimCount := len(options.Results) * len(claimVariants) * singleWriteCount; claimCount > workload.BoardLength {
		return nil, fmt.Errorf("--results and --variants need %d claims, but the hub's board has %d loads", claimCount, workload.BoardLength)
	}
	herd := variant{traffic: workload.TrafficOptions{IsHubIdle: true}, herdSize: options.SubscriberCount, herdSocketCount: options.HerdSocketCount}
	return withRun(ctx, options.Options, herd, func(ctx context.Context, r *run) (*HotReport, error) {
		steady, err := r.measureSteadyPeriod(ctx, steadyDuration)
		if err != nil {
			return nil, err
		}
		var measurements []*hotMeasurement
		claimCount := 0
		for _, result := range options.Results {
			measured, err := r.measureHerd(ctx, options, result, &claimCount)
			if err != nil {
				return nil, fmt.Errorf("%s results: %w", result, err)
			}
			measurements = append(measurements, measured...)
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		report := &HotReport{
			Setup: r.setup, Verdict: r.makeVerdict(findings), SubscriberCount: options.SubscriberCount, HerdSocketCount: options.HerdSocketCount,
			SteadyP99:                   getBystanderP99(&findings.Windows[steady.windowIndex]),
			SteadyStorageReadsPerSecond: divide(steady.end.usage.StorageReads-steady.start.usage.StorageReads, steady.getSeconds()),
		}
		for _, measurement := range measurements {
			report.Rows = append(report.Rows, measurement.makeRow(findings, steady, &report.Verdict))
		}
		return report, nil
	})
}

func checkChoices(flag string, chosen, allowed []string) error {
	for _, choice := range chosen {
		if !slices.Contains(allowed, choice) {
			return fmt.Errorf("%s has %q; the choices are %s", flag, choice, strings.Join(allowed, ", "))
		}
	}
	return nil
}

func (r *run) measureHerd(ctx context.Context, options HotOptions, result string, claimCount *int) (measurements []*hotMeasurement, err error) {
	hot := hotRun{run: r, result: result, claimCount: claimCount, deliveryBound: sharedDeliveryBound}
	herd := generator.Herd{Kind: workload.LoadBoard, IsComposed: result == "composed", SocketCount: options.HerdSocketCount}
	if result != "shared" {
		share := float64(options.SubscriberCount) / float64(len(r.URLs)) / personalizedResultsPerServer
		herd.Kind, hot.deliveryBound = workload.PersonalBoard, time.Duration(max(share, 1)*float64(checker.MaxPushDelay))
	}
	for _, name := range append([]string{"subscribe"}, options.Variants...) {
		if name == "deploy" && r.Functions == "go" || r.cluster == nil && slices.Contains([]string{"deploy", "reconnect", "cold"}, name) {
			r.Logger.Info("skip a variant that needs the run's own cluster, or TypeScript functions", "variant", name)
			continue
		}
		r.Logger.Info("measure", "result", result, "variant", name)
		m := &hotMeasurement{hotRun: hot, HotRow: HotRow{Result: result, Variant: name}}
		m.whole, err = r.measurePeriod(ctx, func(window *checker.Window) error {
			// More different results than the servers' share of the fleet's are an overload.
			window.AllowsLateUpdates = hot.deliveryBound > checker.MaxPushDelay
			window.ServerFailureTime = window.Start
			if err := m.restartServers(ctx); err != nil { // a server that is killed has no profile
				return err
			}
			return r.withProfiles(ctx, result+"-"+name, steadyDuration, func() error { return m.perform(ctx, herd) })
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		measurements = append(measurements, m)
		if err := sleep(ctx, variantGap); err != nil {
			return nil, err
		}
	}
	return measurements, r.pool.CloseHerd(ctx)
}

func (m *hotMeasurement) perform(ctx context.Context, herd generator.Herd) error {
	switch m.Variant {
	case "subscribe":
		return m.pool.OpenHerd(ctx, herd)
	case "single", "claim":
		for range singleWriteCount {
			if err := m.writeBurst(ctx, 1); err != nil {
				return err
			}
		}
		return nil
	case "repeated":
		return m.writeBurst(ctx, repeatedWriteCount)
	case "deploy":
		if err := m.cluster.DeployNewVersion(ctx); err != nil {
			return err
		}
	}
	return m.writeBurst(ctx, 1)
}

func (m *hotMeasurement) restartServers(ctx context.Context) error {
	switch m.Variant {
	case "reconnect":
		return m.cluster.CrashAndRestart(ctx, m.findBusiestServer())
	case "cold":
		// Only a restart empties the cache of a server that has subscribers.
		return m.cluster.CrashAndRestart(ctx, m.cluster.ListServers()...)
	}
	return nil
}

// writeBurst sends count writes, and returns once the whole herd holds a label after the last.
func (m *hotMeasurement) writeBurst(ctx context.Context, count int) error {
	const schedulingDelay = 50 * time.Millisecond // for the schedule to reach the worker
	start := m.pool.GetTime() + schedulingDelay
	var last history.Time
	for index := range count {
		last = start + time.Duration(index)*repeatedWriteGap
		if err := m.pool.WriteHub(ctx, generator.HubWrite{Mutation: m.makeWrite(last), ScheduledAt: last}); err != nil {
			return err
		}
	}
	m.WriteCount += count
	m.burstWindows = append(m.burstWindows, len(m.windows))
	m.windows = append(m.windows, checker.Window{Start: start, End: last + bystanderPeriod})
	if err := sleep(ctx, last+bystanderPeriod-m.pool.GetTime()); err != nil {
		return err
	}
	return m.pool.WaitForHub(ctx)
}

// makeWrite returns a change of the hub's row or, for the variant "claim", the claim of a load on the hub's board.
func (m *hotMeasurement) makeWrite(scheduledAt history.Time) workload.Mutation {
	mutation := workload.Mutation{Kind: workload.SetNotice, District: workload.HubDistrict, Sequence: scheduledAt.Milliseconds()}
	if m.Variant == "claim" {
		// The board starts with the first workload.BoardLength loads. Each claim has its own truck, and so wins.
		index := int32(*m.claimCount)
		mutation.Kind, mutation.Subject, mutation.Object = workload.ClaimLoad, index, index
		*m.claimCount++
	}
	return mutation
}

func getBystanderP99(statistics *checker.Statistics) Milliseconds {
	return summarize(statistics.MergeClasses(func(class checker.Class) bool { return !class.IsHub }).Delivery).P99
}

func (m *hotMeasurement) makeRow(findings *checker.Findings, steady period, verdict *Verdict) HotRow {
	whole, bursts := &findings.Windows[m.whole.windowIndex], &checker.Statistics{}
	for _, index := range m.burstWindows {
		bursts.Merge(&findings.Windows[index])
	}
	if m.WriteCount == 0 {
		bursts = whole
	}
	getExtra := func(read func(snapshot) float64) float64 { return m.whole.getExcess(steady, read) }
	row := m.HotRow
	row.Seconds, row.BystanderP99, row.Resume = divide(m.whole.getSeconds(), 1.0), getBystanderP99(bursts), summarize(whole.Resume)
	row.Delivery = summarize(bursts.MergeClasses(func(class checker.Class) bool { return class.IsHub }).Delivery)
	row.GeneratorLagP99 = summarize(bursts.GeneratorLag).P99
	row.ExtraStorageReads = int64(getExtra(func(at snapshot) float64 { return at.usage.StorageReads }))
	row.ExtraReruns = int64(getExtra(func(at snapshot) float64 { return at.usage.Reruns }))
	row.ExtraCPUSeconds = divide(getExtra(func(at snapshot) float64 { return at.usage.Storage.CPUSeconds + at.usage.Servers.CPUSeconds }), 1.0)

	row.checkBounds(verdict, m.deliveryBound)
	return row
}

// checkBounds takes the required time to the last delivery of a single write.
func (row *HotRow) checkBounds(verdict *Verdict, deliveryBound time.Duration) {
	name := row.Result + " " + row.Variant
	switch row.Variant {
	case "single", "claim":
		verdict.requireAtMost(name+": last delivery", row.Delivery.Max, deliveryBound)
	case "repeated", "deploy":
		verdict.requireAtMost(name+": last delivery", row.Delivery.Max, max(deliveryBound, checker.MaxPushDelay))
	case "reconnect":
		verdict.requireAtMost(name+": resume p99", row.Resume.P99, max(deliveryBound, resumeBound))
		return // when servers fail, bystanders lose their sockets too
	case "cold":
		return
	}
	verdict.requireAtMost(name+": bystander p99", row.BystanderP99, bystanderBound)
	if row.Resume.Count > 0 {
		verdict.MissedBounds = append(verdict.MissedBounds, fmt.Sprintf("%s: %d subscriptions resumed, although no server failed", name, row.Resume.Count))
	}
}

// WriteText implements Report.
func (r *HotReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	printLine(output, "%d subscribers on %d more sockets; steady bystanders: p99 %s ms, %.0f storage reads a second\n",
		r.SubscriberCount, r.HerdSocketCount, r.SteadyP99, r.SteadyStorageReadsPerSecond)
	header := "times in ms\twrites\tseconds\tdelivery p50\tlast delivery\tbystander p99\tgenerator lag p99\tresume p99\textra reads\textra re-runs\textra CPU seconds"
	writeTable(output, header, func(table io.Writer) {
		for _, row := range r.Rows {
			printLine(table, "%s %s\t%d\t%.1f\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%.2f", row.Result, row.Variant, row.WriteCount, row.Seconds,
				row.Delivery.P50, row.Delivery.Max, row.BystanderP99, row.GeneratorLagP99, row.Resume.P99, row.ExtraStorageReads, row.ExtraReruns, row.ExtraCPUSeconds)
		}
	})
	r.Verdict.writeText(output)
}
