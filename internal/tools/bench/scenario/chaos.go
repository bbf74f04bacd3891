package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/generator"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/testbed"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	outageBound = 3 * time.Second
	// NormalLatency is the p99 delivery latency that the workload requires of a healthy cluster.
	NormalLatency = 100 * time.Millisecond
	// recoveryTimeout bounds the wait for full replication after a fault. It covers the minute for
	// which placement waits before it replaces a dead node.
	recoveryTimeout = 4 * time.Minute
	// leadTime starts a fault's window early, so that it includes the mutations in flight at the injection.
	leadTime = time.Second

	chaosStorageNodeCount = 5 // a data region can lose its majority while the oracle keeps its own
	chaosServerCount      = 3 // claims contend through different servers while one is down

	// A run that fails a zone has this many, each with two storage nodes.
	chaosZoneCount = 3
	// restoredTimeCount is the number of times of a continuous backup that are restored.
	restoredTimeCount = 10
)

// ChaosOptions configures RunChaos.
type ChaosOptions struct {
	Options
	// Faults are injected once each, in order, and then in random order until Duration has passed.
	Faults   []string
	Duration time.Duration
	// FaultDuration is how long a fault lasts.
	FaultDuration  time.Duration
	OverloadFactor float64 // of the capacity
	Slow           SlowOptions
	// HAProxyAlgorithm, unless it is empty, puts HAProxy between the clients and the servers. See testbed.Cluster.StartHAProxy.
	HAProxyAlgorithm string
	// FollowsChanges runs a testbed.Follower beside the faults, whose backup is at BackupLocation unless that is empty.
	FollowsChanges bool
	BackupLocation string
	// AllowsLateUpdates is for a run with Options.URLs in which a majority is lost on purpose.
	AllowsLateUpdates bool
}

// ChaosReport describes each injected fault. With Options.URLs there is one, named "external".
type ChaosReport struct {
	Setup
	Verdict
	Seconds            float64      `json:"seconds"`
	SteadyDeliveryP99  Milliseconds `json:"steadyDeliveryP99Ms"`
	SteadyPushDelayP99 Milliseconds `json:"steadyPushDelayP99Ms"`
	// These are the worst figures among Faults.
	MaxPushDelay      Milliseconds  `json:"maxPushDelayMs"`
	MaxMutationOutage Milliseconds  `json:"maxMutationOutageMs"`
	Faults            []FaultReport `json:"faults"`
	Timeline          []Second      `json:"timeline"`
}

// FaultReport covers a fault from its injection until the cluster has recovered.
type FaultReport struct {
	Name   string `json:"name"`
	Detail string `json:"detail"`
	// StartSecond is on the clock that violations and the timeline refer to.
	StartSecond float64 `json:"startSecond"`
	// RecoverySeconds runs from the end of the fault to full replication.
	RecoverySeconds float64 `json:"recoverySeconds"`
	// PushDelay runs from a commit's acknowledgment to its delivery, any reconnect included.
	PushDelay Latency `json:"pushDelay"`
	// LaterMaxPushDelay is the worst beside a slow node, apart from one late period.
	LaterMaxPushDelay Milliseconds `json:"laterMaxPushDelayMs,omitempty"`
	// MutationOutage is the longest time from a mutation's scheduled send to its answer.
	MutationOutage Milliseconds `json:"mutationOutageMs"`
	// UnaffectedPushDelay is empty if the fault has no identifiable set of impaired regions.
	UnaffectedPushDelay Latency `json:"unaffectedPushDelay"`
	// Failback runs from a client's return to its preferred server to the first label there.
	Failback Latency `json:"failback"`
	// Resume runs from a server's failure, or else from the loss of each socket, to the first label on a new socket.
	Resume Latency `json:"resume"`
	// Departure and Resubscription are its parts before and after the loss of the socket.
	Departure               Latency `json:"departure"`
	Resubscription          Latency `json:"resubscription"`
	DialCount               int64   `json:"dialCount"`
	RefusalCount            int64   `json:"refusalCount"`
	ReconnectCount          int64   `json:"reconnectCount"`
	ReconnectsPerClientHour float64 `json:"reconnectsPerClientHour"` // 0 but for slow clients
	// GeneratorLag is the longest delay in sending a mutation. A long one shows that the machine itself stalled.
	GeneratorLag Milliseconds `json:"generatorLagMaxMs"`
	// Overload covers the time in which more than the capacity was offered.
	Overload *Figures `json:"overload,omitempty"`
	// TimeToNormal runs from the end of a fault of a busy cluster; see StepReport.TimeToNormal.
	TimeToNormal Milliseconds `json:"timeToNormalMs,omitempty"`
}

// chaos is the state of a chaos run.
type chaos struct {
	*run
	options     ChaosOptions
	random      *rand.Rand
	injections  []*injection
	backups     []testbed.Backup
	steadyIndex int
	capacity    float64 // in commits per second; 0 until a fault needs it
}

// injection is one execution of a fault.
type injection struct {
	*chaos
	fault        fault
	detail       string
	startTime    history.Time
	status       *testbed.Status // just before the fault
	window       *checker.Window
	whole        period
	recovery     time.Duration
	missedBounds []string
	// isolation is the part of a majority loss after the failovers, and nil for other faults.
	isolation *period
	loadPeriods
}

// RunChaos injects faults under the dispatch load. With Options.URLs it only records and checks, while
// the caller injects them.
func RunChaos(ctx context.Context, options ChaosOptions) (*ChaosReport, error) {
	if err := checkChoices("--faults", options.Faults, ListFaults()); err != nil {
		return nil, err
	}
	if len(options.Faults) == 0 || options.FaultDuration <= 0 || !(options.OverloadFactor > 0) || len(options.URLs) > 0 && options.Duration <= 0 {
		return nil, errors.New("--faults must not be empty, --hold and --overload-factor must be positive, and --urls needs --duration")
	}
	if options.HAProxyAlgorithm != "" && len(options.URLs) > 0 {
		return nil, errors.New("--haproxy cannot be combined with --urls; start your own proxy")
	}
	if options.FollowsChanges && len(options.URLs) > 0 || options.BackupLocation != "" && !options.FollowsChanges {
		return nil, errors.New("--follow-changes cannot be combined with --urls, and --backup-location needs --follow-changes")
	}
	if err := options.Slow.validate(); err != nil {
		return nil, err
	}
	setDefault(&options.ServerCount, max(chaosServerCount, 1+divideUp(options.getDistrictCount()*workload.UserCount, socketsPerServer)))
	probed := variant{
		traffic: workload.TrafficOptions{HasWriteSkewProbes: true, HasPruning: true}, hasOwnAddresses: options.NeedsOwnNetwork(), inspectsRegions: true,
		regionLayout:     testbed.SplitLayout, // so that some queries read no region that a fault impairs
		haproxyAlgorithm: options.HAProxyAlgorithm, pollsFreshness: true,
	}
	if slices.ContainsFunc(findFaults(options.Faults), func(f fault) bool { return f.failsZone }) {
		probed.zoneCount = chaosZoneCount
		if setDefault(&options.StorageNodeCount, 2*chaosZoneCount); min(options.StorageNodeCount, options.ServerCount) < chaosZoneCount {
			return nil, fmt.Errorf("the failure of a zone needs at least %d storage nodes and %[1]d servers", chaosZoneCount)
		}
	}
	setDefault(&options.StorageNodeCount, chaosStorageNodeCount)
	return withRun(ctx, options.Options, probed, func(ctx context.Context, r *run) (*ChaosReport, error) {
		c := &chaos{run: r, options: options, random: rand.New(rand.NewPCG(r.Seed, 0))}
		steady, err := r.measureProfiledPeriod(ctx, "steady", steadyDuration)
		if err != nil {
			return nil, err
		}
		c.steadyIndex = steady.windowIndex
		// The history up to a failed recovery is still worth checking.
		faultErr := c.injectFaultsBesideFollower(ctx)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		end := r.pool.GetTime()
		audits, err := c.restoreBackups(ctx)
		if err != nil {
			return nil, err
		}
		findings, err := r.finish(ctx, audits...)
		if err != nil {
			return nil, errors.Join(faultErr, err)
		}
		report := c.makeReport(findings)
		report.Seconds, report.Timeline = divide((end-steady.end.at).Seconds(), 1.0), r.makeTimeline(findings, steady.start.at, end)
		if faultErr != nil {
			report.MissedBounds = append(report.MissedBounds, faultErr.Error())
		}
		return report, nil
	})
}

// NeedsOwnNetwork reports whether the run filters packets, and so must be inside testbed.RunInOwnNetwork.
func (o ChaosOptions) NeedsOwnNetwork() bool {
	return len(o.URLs) == 0 && slices.ContainsFunc(findFaults(o.Faults), func(f fault) bool { return f.cutsLinks })
}

func (c *chaos) injectFaultsBesideFollower(ctx context.Context) error {
	if !c.options.FollowsChanges {
		return c.injectFaults(ctx)
	}
	follower, err := c.cluster.StartFollower(ctx, c.options.BackupLocation)
	if err != nil {
		return err
	}
	defer follower.Stop()
	if err := c.injectFaults(ctx); err != nil {
		return err
	}
	backups, err := follower.Finish(ctx, restoredTimeCount)
	if err == nil {
		c.backups = append(c.backups, backups...)
		c.Logger.Info("the export and the stream equal a later export", "kill_count", follower.KillCount.Load())
	}
	return err
}

func (c *chaos) injectFaults(ctx context.Context) error {
	if c.cluster == nil {
		return c.observeExternalFaults(ctx)
	}
	deadline := time.Now().Add(c.options.Duration)
	chosen := findFaults(c.options.Faults)
	for iteration := 0; ; iteration++ {
		for _, fault := range chosen {
			if iteration > 0 && time.Now().After(deadline) {
				return nil
			}
			if err := c.inject(ctx, fault); err != nil {
				return fmt.Errorf("%s at %.0f s: %w", fault.name, c.pool.GetTime().Seconds(), err)
			}
		}
		c.random.Shuffle(len(chosen), func(a, b int) { chosen[a], chosen[b] = chosen[b], chosen[a] })
	}
}

func (c *chaos) observeExternalFaults(ctx context.Context) (err error) {
	c.Logger.Info("ready for faults", "duration", c.options.Duration)
	i := &injection{chaos: c, fault: fault{name: "external"}, startTime: c.pool.GetTime()}
	i.whole, err = c.measurePeriod(ctx, func(window *checker.Window) error {
		window.AllowsLateUpdates = c.options.AllowsLateUpdates
		return c.withProfiles(ctx, "", c.options.Duration, func() error { return sleep(ctx, c.options.Duration) })
	})
	c.injections = append(c.injections, i)
	return err
}

func (c *chaos) inject(ctx context.Context, fault fault) (err error) {
	if fault.needsCapacity && c.capacity == 0 {
		c.capacity, err = c.measureCapacity(ctx)
		if err != nil {
			return err
		}
	}
	i := &injection{chaos: c, fault: fault}
	var faultErr error
	i.whole, err = c.measurePeriod(ctx, func(window *checker.Window) error {
		if err := sleep(ctx, leadTime); err != nil {
			return err
		}
		if i.status, faultErr = c.regions.ReadStatus(); faultErr != nil {
			return nil
		}
		i.window, i.startTime, window.AllowsLateUpdates = window, c.pool.GetTime(), fault.allowsLateUpdates || fault.slowsNode || fault.slowsClients
		if fault.failsServer {
			window.ServerFailureTime = i.startTime
		}
		c.Logger.Info("inject", "fault", fault.name, "run_second", int(i.startTime.Seconds()))
		if faultErr = fault.perform(i, ctx); faultErr == nil {
			faultErr = i.waitForRecovery(ctx)
		}
		return nil
	})
	c.injections = append(c.injections, i)
	return errors.Join(faultErr, err)
}

func (i *injection) waitForRecovery(ctx context.Context) error {
	i.recovery -= testbed.ConfirmationPeriod
	return i.timeRecovery(func() error { return i.regions.WaitUntilReplicated(ctx, i.cluster.ListStorageNodes(), recoveryTimeout) })
}

func (i *injection) timeRecovery(wait func() error) error {
	start := time.Now()
	defer func() { i.recovery += time.Since(start) }()
	return wait()
}

// restoreBackups starts a cluster from each backup, for the audit to compare with the model.
func (c *chaos) restoreBackups(ctx context.Context) (audits []generator.Audit, err error) {
	for _, backup := range c.backups {
		c.Logger.Info("restore a backup", "timestamp", backup.Timestamp)
		restored, err := c.cluster.RestoreBackup(ctx, backup)
		if err != nil {
			return nil, err
		}
		c.addCleanup(restored.Stop)
		audits = append(audits, generator.Audit{URLs: restored.ListServerURLs(), BackupTimestamp: backup.Timestamp})
	}
	return audits, nil
}

func (c *chaos) makeReport(findings *checker.Findings) *ChaosReport {
	steady := &findings.Windows[c.steadyIndex]
	report := &ChaosReport{
		Setup: c.setup, Verdict: c.makeVerdict(findings),
		SteadyDeliveryP99: summarize(steady.MergeClasses(includeAll).Delivery).P99, SteadyPushDelayP99: summarize(steady.PushDelay).P99,
	}
	for _, injection := range c.injections {
		result := injection.evaluate(findings, report)
		report.Faults = append(report.Faults, result)
		report.MaxPushDelay, report.MaxMutationOutage = max(report.MaxPushDelay, result.PushDelay.Max), max(report.MaxMutationOutage, result.MutationOutage)
	}
	return report
}

// evaluate adds the injection's missed bounds to report. The checker has applied the time limit of P4.
func (i *injection) evaluate(findings *checker.Findings, report *ChaosReport) FaultReport {
	statistics := &findings.Windows[i.whole.windowIndex]
	result := FaultReport{
		Name: i.fault.name, Detail: i.detail, StartSecond: divide(i.startTime.Seconds(), 1.0), RecoverySeconds: divide(i.recovery.Seconds(), 1.0),
		PushDelay: summarize(statistics.PushDelay), MutationOutage: Milliseconds(statistics.MergeClasses(includeAll).Answer.Max),
		Resume: summarize(statistics.Resume), Failback: summarize(statistics.Failback),
		Departure: summarize(statistics.Departure), Resubscription: summarize(statistics.Resubscription),
		DialCount:      i.whole.end.totals.Dials - i.whole.start.totals.Dials,
		RefusalCount:   i.whole.end.totals.Retries - i.whole.start.totals.Retries,
		ReconnectCount: i.whole.end.totals.SocketLosses - i.whole.start.totals.SocketLosses,
		GeneratorLag:   Milliseconds(statistics.GeneratorLag.Max),
	}
	name := fmt.Sprintf("%s at %.0f s: ", result.Name, result.StartSecond)
	if len(i.windows[i.whole.windowIndex].ImpairedRanges) > 0 {
		result.UnaffectedPushDelay = summarize(statistics.UnaffectedPushDelay)
	}
	if i.fault.boundsOutage {
		report.requireAtMost(name+"mutation outage", result.MutationOutage, outageBound)
	}
	i.evaluateSlowFault(findings, name, &result, &report.Verdict)
	if !i.windows[i.whole.windowIndex].AllowsLateUpdates || i.fault.slowsNode {
		report.requireAtMost(name+"resume p99", result.Resume.P99, resumeBound)
		report.requireAtMost(name+"failback p99", result.Failback.P99, resumeBound)
	}
	if i.isolation != nil {
		result.UnaffectedPushDelay = summarize(findings.Windows[i.isolation.windowIndex].UnaffectedPushDelay)
		if time.Duration(result.MutationOutage) < i.options.FaultDuration || result.UnaffectedPushDelay.Count == 0 {
			i.missedBounds = append(i.missedBounds, "the fault must stall some mutations for its duration, and leave some queries unaffected")
		}
		report.requireAtMost(name+"push delay of unaffected queries", result.UnaffectedPushDelay.Max, checker.MaxPushDelay)
		report.requireAtMost(name+"p99 push delay of unaffected queries", result.UnaffectedPushDelay.P99, 2*time.Duration(report.SteadyPushDelayP99))
	}
	i.evaluateLoad(findings, name, &result, &report.Verdict)
	// A client's own link would delay the notice too.
	if count := statistics.UnannouncedDelayCount; count > 0 && !i.fault.slowsClients {
		i.missedBounds = append(i.missedBounds, fmt.Sprintf("%d updates were over 4 s late with no notice of staleness", count))
	}
	for _, missed := range i.missedBounds {
		report.MissedBounds = append(report.MissedBounds, name+missed)
	}
	return result
}

// WriteText implements Report.
func (r *ChaosReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	printLine(output, "%.0f s of faults; steady p99: delivery %s ms, push delay %s ms\n", r.Seconds, r.SteadyDeliveryP99, r.SteadyPushDelayP99)
	formatP99 := func(latency Latency) string {
		if latency.Count == 0 {
			return "-"
		}
		return latency.P99.String()
	}
	header := "times in ms\tat second\tworst push delay\tmutation outage\tunaffected p99\tresume p99\trefusals\treconnects\trecovery seconds\tgenerator lag\t"
	writeTable(output, header, func(table io.Writer) {
		for _, fault := range r.Faults {
			printLine(table, "%s\t%.0f\t%s\t%s\t%s\t%s\t%d\t%d\t%.1f\t%s\t%s", fault.Name, fault.StartSecond, fault.PushDelay.Max, fault.MutationOutage,
				formatP99(fault.UnaffectedPushDelay), formatP99(fault.Resume), fault.RefusalCount, fault.ReconnectCount, fault.RecoverySeconds, fault.GeneratorLag, fault.Detail)
		}
	})
	printLine(output, "")
	writeTable(output, "times in ms\tdeparture p50\tp99\tresubscription p50\tp99\tdials\t", func(table io.Writer) {
		for _, fault := range r.Faults {
			if fault.Resume.Count > 0 {
				printLine(table, "%s\t%s\t%s\t%s\t%s\t%d\t", fault.Name, fault.Departure.P50, fault.Departure.P99, fault.Resubscription.P50, fault.Resubscription.P99, fault.DialCount)
			}
		}
	})
	for _, fault := range r.Faults {
		if fault.Overload != nil {
			printLine(output, "%s: %.0f commits/s, push delay p99 %s ms", fault.Name, fault.Overload.GoodputPerSecond, fault.Overload.PushDelay.P99)
		} else if fault.TimeToNormal != 0 {
			printLine(output, "%s: normal latency after %s ms", fault.Name, fault.TimeToNormal)
		}
	}
	if len(r.Faults) == 1 {
		printLine(output, "")
		writeTimeline(output, r.Timeline)
	}
	r.Verdict.writeText(output)
}

func writeTimeline(output io.Writer, timeline []Second) {
	writeTable(output, "second\tUTC\tcommits\tdelivery p99\tworst push delay\tworst answer\tworst resume", func(table io.Writer) {
		for _, second := range timeline {
			printLine(table, "%d\t%s\t%d\t%s\t%s\t%s\t%s", second.RunSecond, time.UnixMilli(second.UnixMillis).UTC().Format("15:04:05.0"),
				second.Commits, second.DeliveryP99, second.MaxPushDelay, second.MaxAnswer, second.MaxResume)
		}
	})
}
