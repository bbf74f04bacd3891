// Package largedata times the bulk jobs of the readset command on one large table, beside foreground traffic, and checks their results.
// It uses only the command line and the client protocol, so it can time any release.
package largedata

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/affinity"
	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/localcluster"
)

// JobNames lists the jobs that can follow the import, in the order in which they run. The jobs that a server throttles come first,
// since it takes the latency beside any other job for the steady one.
var JobNames = []string{"index", "check", "export", "backup", "cold", "loss", "restore", indexAfterRestoreName}

// DefaultJobNames omits the jobs that are better measured on a smaller table.
var DefaultJobNames = []string{"index", "check", "export", "backup", "cold", "restore"}

// indexAfterRestoreName is the index build on each restored cluster, which has no claims.
const indexAfterRestoreName = "index-after-restore"

// Options configures a run.
type Options struct {
	Command  []string // starts the readset command line
	RowCount int
	Order    string // of the imported file: "key" or "time"
	// ImportsAlone stops the foreground during the import, which then has nothing to yield to.
	ImportsAlone    bool
	Jobs            []string
	ClaimsPerSecond int // of the foreground, which has twice as many boards
	// Duration is that of each measurement of the foreground without a job.
	Duration                      time.Duration
	StorageNodeCount, ServerCount int
	RestoreNodeCounts             []int
	// CoresPerNode, unless 0, pins each storage node of a restored cluster to so many CPUs of its own, from CPU 0 on.
	CoresPerNode    int
	BlockCacheBytes int64
	Directory       string // is given a temporary directory with all files
	Logger          *slog.Logger
}

// run is the state of one call of Run.
type run struct {
	Options
	dataset
	directory    string
	version      appVersion
	readRowCount int // see foreground.sendClaim
	// pinnedCoreCount is CoresPerNode once the first cluster has started.
	pinnedCoreCount int
	report          Report

	cluster     *localcluster.Cluster
	monitor     *monitor.Monitor
	stopMonitor func()
	auditor     *client.Client // nil without a server
	foreground  *foreground    // nil unless the cluster is the first
}

func (o *Options) validate() error {
	switch {
	case o.RowCount < rowsPerTruck || o.RowCount%rowsPerTruck != 0:
		return fmt.Errorf("--rows is %d; it must be a positive multiple of %d", o.RowCount, rowsPerTruck)
	case o.Order != "key" && o.Order != "time":
		return fmt.Errorf("--order is %q; it must be key or time", o.Order)
	case slices.ContainsFunc(o.Jobs, func(name string) bool { return !slices.Contains(JobNames, name) }):
		return fmt.Errorf("--jobs is %v; each must be one of %v", o.Jobs, JobNames)
	case slices.Contains(o.Jobs, "restore") && !slices.Contains(o.Jobs, "backup"):
		return fmt.Errorf("--jobs is %v; restore needs backup", o.Jobs)
	case slices.Contains(o.Jobs, indexAfterRestoreName) && (slices.Contains(o.Jobs, "index") || !slices.Contains(o.Jobs, "restore")):
		return fmt.Errorf("--jobs is %v; %s needs restore, and excludes index", o.Jobs, indexAfterRestoreName)
	case o.Duration <= 0 || o.BlockCacheBytes <= 0 || o.CoresPerNode < 0 || slices.Min(append([]int{o.ClaimsPerSecond, o.StorageNodeCount, o.ServerCount}, o.RestoreNodeCounts...)) < 1:
		return fmt.Errorf("--duration %v, --cache-size %d, --claims and the counts of nodes and servers must be positive", o.Duration, o.BlockCacheBytes)
	}
	return nil
}

// Run imports the rows into a new cluster, and then runs the jobs. It fails after a wrong result.
func Run(ctx context.Context, options Options) (_ *Report, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r := &run{Options: options, dataset: dataset{rowCount: options.RowCount, seed: rand.Uint64()}, report: Report{RowCount: options.RowCount}}
	if r.directory, err = os.MkdirTemp(options.Directory, "readset-large-data-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(r.directory)
	defer r.stopCluster()
	steps := []func(context.Context) error{r.prepareCluster, r.measureImport, r.measureSteadyClaims}
	for index, job := range []func(context.Context) error{r.measureIndexBuild, r.measureSchemaCheck, r.measureExport, r.measureBackup, r.measureColdClaims, r.measureLoss, r.measureRestores} {
		if slices.Contains(options.Jobs, JobNames[index]) {
			steps = append(steps, r.waitForCompactions, job)
		}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return &r.report, nil
}

func (r *run) prepareCluster(ctx context.Context) error {
	if err := r.replaceCluster(ctx, r.StorageNodeCount, r.ServerCount); err != nil {
		return err
	}
	r.pinnedCoreCount = r.CoresPerNode
	arguments, err := r.writeApp(appVersion{})
	if err != nil {
		return err
	}
	if _, err := r.runCommand(ctx, nil, arguments...); err != nil {
		return err
	}
	if r.foreground, err = startForeground(r.dataset, r.ClaimsPerSecond, r.cluster.GetURLs()); err != nil {
		return err
	}
	return r.warmUp(ctx)
}

func (r *run) warmUp(ctx context.Context) error {
	_, err := r.foreground.measureBeside(ctx, r.readRowCount, func() error { return sleep(ctx, r.Duration/4) })
	return err
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

func (r *run) getClusterDirectory() string { return filepath.Join(r.directory, "cluster") }

func (r *run) replaceCluster(ctx context.Context, nodeCount, serverCount int) error {
	r.stopCluster()
	if err := os.RemoveAll(r.getClusterDirectory()); err != nil {
		return err
	}
	return r.startCluster(ctx, nodeCount, serverCount)
}

func (r *run) startCluster(ctx context.Context, nodeCount, serverCount int) (err error) {
	if r.cluster, err = localcluster.Start(ctx, localcluster.Options{
		DataDirectory: r.getClusterDirectory(), Command: r.Command, StorageNodeCount: nodeCount, ServerCount: serverCount,
		StorageArguments: []string{"--cache-size", fmt.Sprint(r.BlockCacheBytes)}, AdjustCommand: r.pinStorageNode,
	}); err != nil {
		return err
	}
	var endpoints []monitor.Endpoint
	for _, node := range slices.Concat(r.cluster.StorageNodes, r.cluster.Servers) {
		endpoints = append(endpoints, monitor.Endpoint{IsStorage: node.Role == localcluster.RoleStorage, URL: node.AdminURL})
	}
	ctx, r.stopMonitor = context.WithCancel(ctx)
	r.monitor = monitor.Start(ctx, func() []monitor.Endpoint { return endpoints }, r.cluster.AdminToken)
	r.Logger.Info("started a cluster", "data_directory", r.getClusterDirectory())
	if serverCount > 0 {
		r.auditor, err = client.New(client.Options{URLs: r.cluster.GetURLs()})
	}
	return err
}

func (r *run) pinStorageNode(role string, index int, command []string) []string {
	var cpus affinity.CPUs
	for offset := 0; offset < r.pinnedCoreCount && role == localcluster.RoleStorage; offset++ {
		cpus = append(cpus, index*r.pinnedCoreCount+offset)
	}
	return cpus.PinCommand(command...)
}

// stopCluster kills the nodes, so a restore must have made its rows durable.
func (r *run) stopCluster() {
	if r.foreground != nil {
		r.foreground.close()
	}
	if r.auditor != nil {
		r.auditor.Close()
	}
	if r.cluster != nil {
		r.stopMonitor()
		nodes := slices.Concat(r.cluster.Servers, r.cluster.StorageNodes)
		for _, node := range nodes {
			node.Kill()
		}
		r.cluster.Stop()
	}
	r.cluster, r.auditor, r.foreground = nil, nil, nil
}

// waitForCompactions returns once storage is nearly idle, or after three times Duration.
func (r *run) waitForCompactions(ctx context.Context) error {
	const interval, idleCores = 500 * time.Millisecond, 0.5
	for deadline := time.Now().Add(3 * r.Duration); time.Now().Before(deadline); {
		before := r.monitor.ReadUsage(ctx)
		if err := sleep(ctx, interval); err != nil || r.monitor.ReadUsage(ctx).Storage.CPUSeconds-before.Storage.CPUSeconds < idleCores*interval.Seconds() {
			return err
		}
	}
	return nil
}

func (r *run) measureSteadyClaims(ctx context.Context) error {
	if err := cmp.Or(r.waitForCompactions(ctx), r.warmUp(ctx)); err != nil {
		return err
	}
	r.report.CacheRatio = r.monitor.ReadUsage(ctx).DiskBytes / float64(r.StorageNodeCount) / float64(r.BlockCacheBytes)
	return r.measureJob(ctx, steadyName, func() (commandUsage, error) { return commandUsage{}, sleep(ctx, r.Duration) })
}

func (r *run) measureCommand(ctx context.Context, name string, checkOutput func(io.Reader) error, arguments ...string) error {
	return r.measureJob(ctx, name, func() (commandUsage, error) { return r.runCommand(ctx, checkOutput, arguments...) })
}

// measureJob adds a Measurement to the report.
func (r *run) measureJob(ctx context.Context, name string, job func() (commandUsage, error)) (err error) {
	measurement := Measurement{Job: name}
	timeJob := func() error {
		before, startTime := r.monitor.ReadUsage(ctx), time.Now()
		usage, err := job()
		measurement.Seconds = time.Since(startTime).Seconds()
		after := r.monitor.ReadUsage(ctx)
		measurement.StorageCPUSeconds, measurement.ServerCPUSeconds = after.Storage.CPUSeconds-before.Storage.CPUSeconds, after.Servers.CPUSeconds-before.Servers.CPUSeconds
		if measurement.CommandCPUSeconds, measurement.CommandMemory = usage.cpuTime.Seconds(), usage.peakBytes>>20; usage.cpuTime > 0 {
			measurement.RowsPerSecond = float64(r.rowCount) / measurement.Seconds
		}
		return err
	}
	var latency checker.Distribution
	if r.foreground == nil || name == importName && r.ImportsAlone {
		err = timeJob()
	} else {
		latency, err = r.foreground.measureBeside(ctx, r.readRowCount, timeJob)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if latency.Count > 0 {
		measurement.ClaimP50Ms, measurement.ClaimP99Ms = 1000*latency.GetPercentile(50).Seconds(), 1000*latency.GetPercentile(99).Seconds()
	}
	r.report.Measurements = append(r.report.Measurements, measurement)
	r.Logger.Info("measured", "job", name, "seconds", measurement.Seconds, "claim_p99_ms", measurement.ClaimP99Ms, "command_mib", measurement.CommandMemory)
	return nil
}
