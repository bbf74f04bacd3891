package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/generator"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/itemapp"
	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/bench/testbed"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// steadyDuration is the length of the undisturbed period that disturbed ones are compared with.
const steadyDuration = 5 * time.Second

// run is a cluster under the dispatch load.
type run struct {
	Options
	variant  variant
	fleet    workload.Fleet
	cluster  *testbed.Cluster // nil with Options.URLs
	proxyURL string           // empty without variant.haproxyAlgorithm
	regions  *testbed.Regions // nil with Options.URLs and no StorageAddresses
	monitor  *monitor.Monitor
	pool     *generator.Pool
	windows  []checker.Window
	setup    Setup
	cleanups []func()
}

// variant is what a scenario adds to the plain workload.
type variant struct {
	haproxyAlgorithm          string // see ChaosOptions
	traffic                   workload.TrafficOptions
	herdSize, herdSocketCount int
	hasOwnAddresses           bool   // each node gets its own loopback address
	inspectsRegions           bool   // run.regions stays open if the run starts the cluster
	regionLayout              string // the default of Options.RegionLayout, if not testbed.GrownLayout
	hasNoSubscriptions        bool
	pollsFreshness            bool // see generator.Config
	// abandonsBacklog is for a run that ends in overload on purpose, and so does not wait for its retries.
	abandonsBacklog bool
	// warmupRateFactor multiplies the rates until the scenario sets them. 0 means 1.
	warmupRateFactor   float64
	zoneCount          int
	storageArguments   []string
	checkpointLifetime time.Duration
	startsIdle         bool // the scenario starts the traffic
	usesItems          bool // the table of itemapp gets regions of its own
	reservesLastServer bool // it gets none of the workload's clients
	// prepare, if set, runs after the initial rows and before any client connects.
	prepare func(context.Context, *run) error
}

// withRun prepares a run, warms it up, and calls measure while its traffic flows.
func withRun[Report any](ctx context.Context, options Options, variant variant, measure func(context.Context, *run) (*Report, error)) (*Report, error) {
	if err := options.applyDefaults(variant.herdSocketCount); err != nil {
		return nil, err
	}
	if err := options.Pinning.PinGenerator(); err != nil {
		return nil, err
	}
	r := &run{Options: options, variant: variant, fleet: options.makeFleet(variant.herdSize)}
	r.fleet.CheckpointLifetime, r.fleet.PreloadMillis = variant.checkpointLifetime, time.Now().UnixMilli()
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		cancel(nil)
		for _, cleanup := range slices.Backward(r.cleanups) {
			cleanup()
		}
	}()
	phases := []struct {
		name    string
		perform func(context.Context) error
	}{
		{"start the cluster", func(ctx context.Context) error { return r.openCluster(ctx, cancel) }},
		{"split and balance regions", r.splitRegions},
		{"start the workers", r.startPool},
		{"insert the initial rows", r.insertRows},
		{"connect and subscribe", func(ctx context.Context) error { return r.pool.Connect(ctx) }},
		{"warm up", r.warmUp},
	}
	for _, phase := range phases {
		r.Logger.Info(phase.name)
		if err := phase.perform(ctx); err != nil {
			return nil, fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return measure(ctx, r)
}

func (r *run) addCleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

// openCluster starts the cluster or attaches to one. It calls fail when a node exits unasked.
func (r *run) openCluster(ctx context.Context, fail func(error)) (err error) {
	listEndpoints := func() (endpoints []monitor.Endpoint) {
		for index, url := range slices.Concat(r.StorageURLs, r.URLs) {
			endpoints = append(endpoints, monitor.Endpoint{URL: url, IsStorage: index < len(r.StorageURLs)})
		}
		return endpoints
	}
	if len(r.URLs) == 0 {
		if r.DataDirectory == "" {
			if r.DataDirectory, err = os.MkdirTemp("", "readset-bench-"); err != nil {
				return err
			}
			r.addCleanup(func() { _ = os.RemoveAll(r.DataDirectory) })
		}
		r.cluster, err = testbed.Start(ctx, testbed.Options{
			DataDirectory: r.DataDirectory, StorageNodeCount: r.StorageNodeCount, ServerCount: r.ServerCount,
			UsesTypeScript: r.Functions == "typescript", HasOwnAddresses: r.variant.hasOwnAddresses, OnCrash: fail,
			ZoneCount: r.variant.zoneCount, Executable: r.ServerExecutable, Pinning: r.Pinning, AdvertisesURLs: r.HasAffinity,
			StorageArguments: r.variant.storageArguments, CheckpointLifetime: r.variant.checkpointLifetime,
		})
		if err != nil {
			return err
		}
		r.addCleanup(r.cluster.Stop)
		r.URLs, r.StorageAddresses, r.Credentials = r.cluster.ListServerURLs(), r.cluster.ListStorageAddresses(), r.cluster.Credentials
		listEndpoints = r.cluster.ListEndpoints
	}
	if r.variant.haproxyAlgorithm != "" {
		if r.proxyURL, err = r.cluster.StartHAProxy(ctx, r.variant.haproxyAlgorithm, r.SocketCount); err != nil {
			return err
		}
	}
	r.monitor = monitor.Start(ctx, listEndpoints, r.Credentials.AdminToken)
	return nil
}

func (r *run) splitRegions(ctx context.Context) (err error) {
	if len(r.StorageAddresses) == 0 {
		r.Logger.Warn("regions are not split in advance, since --join names no storage node")
		return nil
	}
	if r.regions, err = testbed.OpenRegions(ctx, r.StorageAddresses, r.CertsDirectory, r.fleet, r.Logger); err != nil {
		return err
	}
	if r.variant.usesItems {
		if err := r.regions.SplitAtIndexes(itemapp.ListIndexes(r.Functions)); err != nil {
			return err
		}
	}
	return r.regions.SplitAndBalance(ctx, cmp.Or(r.RegionLayout, r.variant.regionLayout, testbed.GrownLayout), r.EmptyRegionCount)
}

func (r *run) startPool(ctx context.Context) error {
	startWorkers := r.startLocalWorkers
	if r.WorkerAddress != "" {
		startWorkers = r.acceptRemoteWorkers
	}
	connections, err := startWorkers(ctx)
	if err != nil {
		return err
	}
	r.pool = generator.NewPool(connections)
	r.addCleanup(r.pool.Close)
	return r.pool.Configure(ctx, generator.Config{
		Fleet: r.fleet, Traffic: r.variant.traffic, URLs: r.listClientURLs(), SocketsPerDistrict: r.SocketCount / r.fleet.DistrictCount,
		SampleFraction: r.SampleFraction, HasInexactLabels: r.HasInexactLabels, SettleTimeout: r.SettleTimeout, HasAffinity: r.HasAffinity,
		PollsFreshness:    r.variant.pollsFreshness,
		MutationTransport: r.MutationTransport, HasNoSubscriptions: r.variant.hasNoSubscriptions, LacksRequestRecords: r.LacksRequestRecords,
	})
}

func (r *run) listClientURLs() []string {
	if r.proxyURL != "" {
		return []string{r.proxyURL}
	}
	if r.variant.reservesLastServer {
		return r.URLs[:len(r.URLs)-1]
	}
	return r.URLs
}

func (r *run) insertRows(ctx context.Context) error {
	if err := r.pool.Seed(ctx); err != nil || r.variant.prepare == nil {
		return err
	}
	return r.variant.prepare(ctx, r)
}

func (r *run) warmUp(ctx context.Context) (err error) {
	if err := r.monitor.Verify(ctx); err != nil {
		r.Logger.Warn("figures that come from the nodes' metrics are incomplete", "error", err)
	}
	if r.setup, err = r.describeSetup(); err != nil {
		return err
	}
	if r.regions != nil && (r.cluster == nil || !r.variant.inspectsRegions) {
		r.regions.Close() // it would cost the storage nodes as much as one more server
	}
	if !r.variant.startsIdle {
		if err := r.rampUp(ctx); err != nil {
			return err
		}
	}
	return sleep(ctx, r.Warmup)
}

// rampUp starts the traffic, and raises its rates in equal steps over Options.Ramp.
func (r *run) rampUp(ctx context.Context) error {
	stepCount := 1
	if r.Ramp > 0 {
		stepCount = 10
	}
	setStep := func(step int) error {
		return r.pool.SetLoad(ctx, generator.Load{RateFactor: cmp.Or(r.variant.warmupRateFactor, 1) * float64(step) / float64(stepCount)})
	}
	err := errors.Join(setStep(1), r.pool.StartTraffic(ctx))
	for step := 2; step <= stepCount && err == nil; step++ {
		err = errors.Join(sleep(ctx, r.Ramp/time.Duration(stepCount-1)), setStep(step))
	}
	return err
}

// findBusiestServer picks the target of a server's fault, since one that failed earlier may have no clients.
func (r *run) findBusiestServer() *testbed.Node {
	return r.cluster.ListServers()[slices.Index(r.URLs, r.monitor.FindBusiestServer())]
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// snapshot holds every cumulative count at one time.
type snapshot struct {
	at     history.Time
	usage  monitor.Usage
	totals generator.Totals
}

func (r *run) takeSnapshot(ctx context.Context) (snapshot, error) {
	usage := r.monitor.ReadUsage(ctx)
	totals, err := r.pool.ReadTotals(ctx)
	return snapshot{at: r.pool.GetTime(), usage: usage, totals: totals}, err
}

// period is a measured window.
type period struct {
	start, end  snapshot
	windowIndex int
}

func (p period) getSeconds() float64 { return (p.end.at - p.start.at).Seconds() }

// getExcess returns the growth of a counter in p, less that which its rate in steady explains.
func (p period) getExcess(steady period, read func(snapshot) float64) float64 {
	steadyRate := (read(steady.end) - read(steady.start)) / steady.getSeconds()
	return read(p.end) - read(p.start) - steadyRate*p.getSeconds()
}

// getCPUSeconds covers both tiers.
func (p period) getCPUSeconds() float64 {
	before, after := p.start.usage, p.end.usage
	return after.Storage.CPUSeconds + after.Servers.CPUSeconds - before.Storage.CPUSeconds - before.Servers.CPUSeconds
}

// measurePeriod adds a window that lasts while perform runs. perform may set the window's other fields.
func (r *run) measurePeriod(ctx context.Context, perform func(*checker.Window) error) (p period, err error) {
	if p.start, err = r.takeSnapshot(ctx); err != nil {
		return p, err
	}
	window := checker.Window{Start: p.start.at}
	if err := perform(&window); err != nil {
		return p, err
	}
	p.end, err = r.takeSnapshot(ctx)
	window.End, p.windowIndex = p.end.at, len(r.windows)
	r.windows = append(r.windows, window)
	return p, err
}

// measureSteadyPeriod adds a window in which the scenario does nothing.
func (r *run) measureSteadyPeriod(ctx context.Context, duration time.Duration) (period, error) {
	return r.measurePeriod(ctx, func(*checker.Window) error { return sleep(ctx, duration) })
}

// measureProfiledPeriod is measureSteadyPeriod within withProfiles.
func (r *run) measureProfiledPeriod(ctx context.Context, name string, duration time.Duration) (measured period, err error) {
	err = r.withProfiles(ctx, name, duration, func() error {
		measured, err = r.measureSteadyPeriod(ctx, duration)
		return err
	})
	return measured, err
}

// withProfiles calls perform. If the options ask for it, it saves the nodes' metrics before and after, and
// their profiles of the first duration, in the subdirectory name.
func (r *run) withProfiles(ctx context.Context, name string, duration time.Duration, perform func() error) error {
	if r.ProfileDirectory == "" {
		return perform()
	}
	directory := filepath.Join(r.ProfileDirectory, name)
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return fmt.Errorf("--profile-dir: %w", err)
	}
	startErr, profileErrors := r.monitor.SaveMetrics(ctx, directory, "start"), make(chan error, 1)
	go func() { profileErrors <- r.monitor.SaveProfiles(ctx, directory, duration) }()
	err := perform()
	if err := errors.Join(startErr, r.monitor.SaveMetrics(ctx, directory, "end"), <-profileErrors); err != nil {
		r.Logger.Warn("profiles are incomplete", "error", err)
	}
	return err
}

// finish stops the traffic, reads all data back from the cluster and from those of audits, and checks the history.
func (r *run) finish(ctx context.Context, audits ...generator.Audit) (*checker.Findings, error) {
	r.Logger.Info("stop the traffic and read all data back")
	answerTimeout := r.SettleTimeout
	if r.variant.abandonsBacklog {
		answerTimeout = OverloadedLatency
	}
	if err := r.pool.StopTraffic(ctx, answerTimeout); err != nil {
		return nil, err
	}
	for _, audit := range append(audits, generator.Audit{}) {
		if err := r.pool.Audit(ctx, audit); err != nil {
			return nil, err
		}
	}
	if mismatchCount := r.monitor.ReadUsage(ctx).PatchMismatches; mismatchCount > 0 {
		return nil, fmt.Errorf("%.0f patched results differed from a full run; the servers' logs name the functions", mismatchCount)
	}
	r.Logger.Info("check the history")
	return r.pool.Check(ctx, r.windows)
}
