// Package oracleload drives a real timestamp oracle and real relays with emulated stores and servers, to find the oracle's
// limit at cluster sizes that no test machine can run.
package oracleload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	voterCount   = 3
	tickInterval = 25 * time.Millisecond
	stepTimeout  = time.Minute
)

// Options describes a run.
type Options struct {
	StoreCount              int           `json:"storeCount"`
	ServerCount             int           `json:"serverCount"`
	RelayCount              int           `json:"relayCount"`
	ParticipantCount        int           `json:"participantCount"`
	OfferedCommitsPerSecond int           `json:"offeredCommitsPerSecond"`
	KillsRelay              bool          `json:"killsRelay"` // at the start of the measured time
	Warmup, Duration        time.Duration `json:"-"`
	DataDirectory           string        `json:"-"`
	ProfileDirectory        string        `json:"-"` // for the profiles of the storage nodes, if not empty
}

func (o Options) validate() error {
	switch {
	case min(o.StoreCount, o.ParticipantCount, o.OfferedCommitsPerSecond) < 1 || o.Duration <= 0:
		return errors.New("--stores, --participants, --rate and --duration must be positive")
	case min(o.ServerCount, o.RelayCount) < 0 || o.Warmup < 0:
		return errors.New("--servers, --relays and --warmup must not be negative")
	case o.KillsRelay && o.RelayCount == 0:
		return errors.New("--kill-relay needs at least one relay")
	}
	return nil
}

type run struct {
	Options
	cluster         *localcluster.Cluster
	client          *kvclient.Client
	info            *wire.ClusterInfo
	stores, servers []*process
	generators      []*generator
}

// Run starts the storage nodes with nodeCommand, which runs the readset command line.
func Run(ctx context.Context, options Options, nodeCommand []string) (_ Report, err error) {
	if err := options.validate(); err != nil {
		return Report{}, err
	}
	r := &run{Options: options}
	r.cluster, err = localcluster.Start(ctx, localcluster.Options{
		DataDirectory: r.DataDirectory, Command: nodeCommand, StorageNodeCount: voterCount + r.RelayCount,
		StorageArguments: []string{"--oracle-relays", strconv.Itoa(cmp.Or(r.RelayCount, -1))},
	})
	if err != nil {
		return Report{}, err
	}
	defer r.cluster.Stop()
	r.client, err = r.cluster.NewClient()
	if err != nil {
		return Report{}, err
	}
	defer r.client.Close()
	if err := r.describeCluster(ctx); err != nil {
		return Report{}, err
	}
	processes := make([]*process, r.StoreCount+r.ServerCount)
	for index := range processes {
		processes[index], err = startProcess(host.NewSystem(), r.info, transport.Options{})
		if err != nil {
			return Report{}, err
		}
		defer processes[index].mesh.Close()
	}
	r.stores, r.servers = processes[:r.StoreCount], processes[r.StoreCount:]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go tickProcesses(ctx, processes...)
	return r.measure(ctx)
}

func waitUntil(ctx context.Context, description string, isDone func() bool) error {
	for deadline := time.Now().Add(stepTimeout); !isDone(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("timed out after %v waiting until %s", stepTimeout, description)
		}
		if err := sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// describeCluster pins the system region, so that one description holds for the whole run. It adds the emulated stores to
// that description, since their number limits the requests that each has in flight.
func (r *run) describeCluster(ctx context.Context) error {
	err := waitUntil(ctx, "all nodes have joined, and the system region is pinned", func() bool {
		status, err := r.client.GetStatus(stepTimeout)
		r.info = status.GetInfo()
		if err != nil || len(r.info.Stores) < len(r.cluster.StorageNodes) || len(r.info.SystemRegion.Replicas) != voterCount {
			return false
		}
		var voterIDs []uint64
		var leaderID uint64
		for _, replica := range r.info.SystemRegion.Replicas {
			voterIDs = append(voterIDs, replica.StoreId)
			if r.info.FindStore(replica.StoreId).Address == r.info.SystemLeaderAddress {
				leaderID = replica.StoreId
			}
		}
		return r.client.MoveRegion(wire.SystemRegionID, voterIDs, leaderID, stepTimeout) == nil
	})
	for err == nil && len(r.info.Stores) < r.StoreCount {
		r.info.Stores = append(r.info.Stores, &wire.StoreRecord{State: wire.StoreRecord_DRAINING})
	}
	return err
}

func (r *run) measure(ctx context.Context) (Report, error) {
	start, err := r.client.GetFreshStamp(stepTimeout)
	if err != nil {
		return Report{}, err
	}
	feed := feedSummary{position: start.Timestamp, timestamps: []kv.Timestamp{}}
	for _, server := range r.servers {
		server.startFeed(feed)
		feed.timestamps = nil
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	generating := r.startGenerators(loadContext)
	report, err := r.collectFigures(ctx)
	stopLoad()
	generating.Wait()
	if err == nil {
		err = r.checkResults(ctx, &report)
	}
	return report, err
}

func (r *run) startGenerators(ctx context.Context) *sync.WaitGroup {
	accepted, generating := &oracleclient.Clock{}, &sync.WaitGroup{}
	for stores := range slices.Chunk(r.stores, r.StoreCount/runtime.GOMAXPROCS(0)+1) {
		rate := float64(r.OfferedCommitsPerSecond) * float64(len(stores)) / float64(r.StoreCount)
		g := &generator{stores: stores, commitsPerSecond: rate, participantCount: r.ParticipantCount, accepted: accepted, newSpans: newRandomSpans}
		r.generators = append(r.generators, g)
		generating.Go(func() { g.run(ctx) })
	}
	return generating
}

func (r *run) findNode(address string) *localcluster.Node {
	nodes := r.cluster.StorageNodes
	return nodes[slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.Address == address })]
}

func getEndpoint(node *localcluster.Node) monitor.Endpoint {
	return monitor.Endpoint{IsStorage: true, URL: node.AdminURL}
}

func (r *run) takeFigures() (commitCount int, latency checker.Distribution) {
	for _, g := range r.generators {
		count, distribution := g.takeFigures()
		commitCount += count
		latency.Merge(distribution)
	}
	return commitCount, latency
}

func (r *run) collectFigures(ctx context.Context) (Report, error) {
	nodes := monitor.Start(ctx, func() (endpoints []monitor.Endpoint) {
		for _, node := range r.cluster.StorageNodes {
			endpoints = append(endpoints, getEndpoint(node))
		}
		return endpoints
	}, r.cluster.AdminToken)
	warmupError := sleep(ctx, r.Warmup)
	before := nodes.ReadUsage(ctx)
	startCount, _ := r.takeFigures()
	startTime := time.Now()
	if r.KillsRelay {
		r.findNode(oracleclient.ListRelays(r.info)[0]).Kill()
	}
	if err := cmp.Or(warmupError, r.waitAndProfile(ctx, nodes)); err != nil {
		return Report{}, err
	}
	after := nodes.ReadUsage(ctx)
	endCount, latency := r.takeFigures()
	seconds, oracle := time.Since(startTime).Seconds(), getEndpoint(r.findNode(r.info.SystemLeaderAddress))
	oracleCores := (after.NodeCPUSeconds[oracle] - before.NodeCPUSeconds[oracle]) / seconds
	getMillis := func(percent float64) float64 { return latency.GetPercentile(percent).Seconds() * 1000 }
	return Report{
		Options: r.Options, CommitsPerSecond: float64(endCount-startCount) / seconds,
		GrantP50Ms: getMillis(50), GrantP99Ms: getMillis(99), GrantMaxMs: getMillis(100),
		OracleCPUCores: oracleCores, OtherCPUCores: (after.Storage.CPUSeconds-before.Storage.CPUSeconds)/seconds - oracleCores,
	}, nil
}

// waitAndProfile returns after the measured time.
func (r *run) waitAndProfile(ctx context.Context, nodes *monitor.Monitor) error {
	if r.ProfileDirectory == "" {
		return sleep(ctx, r.Duration)
	}
	if err := os.MkdirAll(r.ProfileDirectory, 0o700); err != nil {
		return err
	}
	return nodes.SaveProfiles(ctx, r.ProfileDirectory, r.Duration)
}

func (r *run) checkResults(ctx context.Context, report *Report) error {
	var commits []kv.Timestamp
	for _, g := range r.generators {
		if err := waitUntil(ctx, "all commits have their grants", func() bool { return g.pendingCount.Load() == 0 }); err != nil {
			return err
		}
		commits = append(commits, g.timestamps...)
		report.ViolationCount += g.violationCount
	}
	end, err := r.client.GetFreshStamp(stepTimeout)
	if err != nil {
		return err
	}
	var feeds []feedSummary
	for _, server := range r.servers {
		if err := waitUntil(ctx, "all servers have all intents", func() bool { return server.getFeed().position >= end.Timestamp }); err != nil {
			return err
		}
		feeds = append(feeds, server.getFeed())
		report.FeedGapCount += server.getFeed().gapCount
	}
	report.ViolationCount += countViolations(commits, feeds)
	return nil
}
