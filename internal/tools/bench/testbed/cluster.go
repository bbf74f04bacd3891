// Package testbed runs the readset cluster under test and injects its faults. It is the only part of
// the benchmarks that uses the database's internal packages, and it judges nothing.
package testbed

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/examples/dispatch"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/tools/bench/affinity"
	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/localcluster"
)

// The subcommands of this executable that run the readset command line, with the functions of
// NewGoApp compiled in and without them.
const (
	GoNodeCommand    = "readset-with-go-functions"
	StockNodeCommand = "readset"
)

// BlockCacheBytes is the block cache of each storage node.
const BlockCacheBytes = engine.DefaultBlockCacheBytes

const pollInterval = 100 * time.Millisecond

// Options describes a cluster.
type Options struct {
	DataDirectory                 string
	StorageNodeCount, ServerCount int
	UsesTypeScript                bool
	HasOwnAddresses               bool // each node has its own loopback address, as partitions require
	AdvertisesURLs                bool
	// ZoneCount, unless it is 0, is the number of zones over which the nodes of each tier are spread.
	ZoneCount int
	// StorageArguments are added to the command line of each storage node.
	StorageArguments   []string
	CheckpointLifetime time.Duration // 0 if checkpoints do not expire
	// Executable is the readset-bench that runs the nodes. Default: this process's.
	Executable string
	Pinning    affinity.Pinning
	// OnCrash reports a node that ended without a fault having been injected.
	OnCrash func(error)
}

// Cluster is one process for each node, serving the dispatch app.
type Cluster struct {
	Credentials target.Credentials

	options     Options
	command     []string
	local       *localcluster.Cluster
	stopWatch   func()
	deployCount int
	backupCount int

	mutex sync.Mutex
	nodes []*Node // but those that were removed for good
}

// Start returns once the app is being served.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if entries, _ := os.ReadDir(options.DataDirectory); len(entries) > 0 {
		return nil, fmt.Errorf("data directory %s is not empty", options.DataDirectory)
	}
	c, err := startProcesses(ctx, options, target.Credentials{})
	if err != nil {
		return nil, err
	}
	if options.UsesTypeScript {
		if err = writeTypeScriptApp(c.local.GetPath("app"), options.CheckpointLifetime); err == nil {
			err = c.deployApp(ctx)
		}
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// startProcesses makes new credentials if it is given none.
func startProcesses(ctx context.Context, options Options, credentials target.Credentials) (*Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, command: []string{cmp.Or(options.Executable, executable), GoNodeCommand}}
	if options.UsesTypeScript {
		c.command[1] = StockNodeCommand
	} else if options.CheckpointLifetime > 0 {
		c.command = append([]string{"env", lifetimeVariable + "=" + options.CheckpointLifetime.String()}, c.command...)
	}
	c.local, err = localcluster.Start(ctx, localcluster.Options{
		DataDirectory: options.DataDirectory, Command: c.command, StorageNodeCount: options.StorageNodeCount, ServerCount: options.ServerCount,
		HasDistinctIPs: options.HasOwnAddresses, AdminToken: credentials.AdminToken, JWTSecret: credentials.JWTSecret,
		AdjustCommand: options.adjustCommand, StorageArguments: options.StorageArguments,
	})
	if err != nil {
		return nil, err
	}
	c.Credentials = target.Credentials{AdminToken: c.local.AdminToken, JWTSecret: c.local.JWTSecret}
	for _, process := range slices.Concat(c.local.StorageNodes, c.local.Servers) {
		c.addNode(process)
	}
	watchCtx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { c.watchNodes(watchCtx) })
	c.stopWatch = func() {
		cancel()
		watching.Wait()
	}
	return c, nil
}

func (o Options) adjustCommand(role string, index int, command []string) []string {
	if role == localcluster.RoleServer {
		if o.AdvertisesURLs {
			command = append(command, "--advertise-url=http://"+command[slices.Index(command, "--listen")+1])
		}
		return o.Pinning.Servers.PinCommand(command...)
	}
	if o.ZoneCount > 0 {
		command = append(command, fmt.Sprint("--zone=zone-", index%o.ZoneCount))
	}
	return o.Pinning.GetStorageNodeCPUs(index, o.StorageNodeCount).PinCommand(command...)
}

func (c *Cluster) addNode(process *localcluster.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, &Node{process: process, mustRun: true})
}

func (c *Cluster) watchNodes(ctx context.Context) {
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; {
		for _, node := range c.ListNodes() {
			if node.hasCrashed() {
				c.options.OnCrash(fmt.Errorf("%s ended by itself; its log ends with:\n%s", node, node.ReadLogTail()))
				return
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// Stop kills all nodes: their data is of no further use, and a graceful stop would only drain clients.
func (c *Cluster) Stop() {
	c.stopWatch()
	for _, node := range c.ListNodes() {
		node.Kill()
	}
	c.local.Stop()
}

// ListNodes returns the storage nodes and servers that have not been removed for good.
func (c *Cluster) ListNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// ListStorageNodes returns the storage nodes among ListNodes.
func (c *Cluster) ListStorageNodes() []*Node {
	return slices.DeleteFunc(c.ListNodes(), func(node *Node) bool { return !node.IsStorage() })
}

// ListServers returns the subscription servers.
func (c *Cluster) ListServers() []*Node { return slices.DeleteFunc(c.ListNodes(), (*Node).IsStorage) }

// ListZone returns the storage nodes and servers that share a zone with the storage node member.
func (c *Cluster) ListZone(member *Node) []*Node {
	getZone := func(node *Node) int {
		return max(slices.Index(c.local.StorageNodes, node.process), slices.Index(c.local.Servers, node.process)) % c.options.ZoneCount
	}
	return slices.DeleteFunc(c.ListNodes(), func(node *Node) bool { return getZone(node) != getZone(member) })
}

// ListServerURLs returns the URLs for clients.
func (c *Cluster) ListServerURLs() []string { return c.local.GetURLs() }

// ListStorageAddresses returns the addresses for OpenRegions.
func (c *Cluster) ListStorageAddresses() []string { return c.local.GetStorageAddresses() }

// ListEndpoints returns where each node serves its metrics.
func (c *Cluster) ListEndpoints() (endpoints []monitor.Endpoint) {
	for _, node := range c.ListNodes() {
		endpoints = append(endpoints, monitor.Endpoint{IsStorage: node.IsStorage(), URL: node.process.AdminURL})
	}
	return endpoints
}

// AddStorageNode starts a storage node with an empty disk.
func (c *Cluster) AddStorageNode(ctx context.Context) error {
	process, err := c.local.AddStorageNode(ctx)
	if err == nil {
		c.addNode(process)
	}
	return err
}

// DestroyNode kills a storage node and deletes its disk, for good.
func (c *Cluster) DestroyNode(node *Node) error {
	node.Kill()
	c.mutex.Lock()
	c.nodes = slices.DeleteFunc(c.nodes, func(other *Node) bool { return other == node })
	c.mutex.Unlock()
	return node.EraseDisk()
}

// CrashAndRestart kills nodes together, and starts them again at once.
func (c *Cluster) CrashAndRestart(ctx context.Context, nodes ...*Node) error {
	KillNodes(nodes...)
	return StartNodes(ctx, nodes...)
}

// runCommand runs the readset command line as the admin, and returns its standard output.
func (c *Cluster) newCommand(ctx context.Context, arguments ...string) (_ *exec.Cmd, diagnostics *bytes.Buffer) {
	command := exec.CommandContext(ctx, c.command[0], slices.Concat(c.command[1:], arguments)...)
	diagnostics = &bytes.Buffer{}
	command.Env, command.Stderr = append(os.Environ(), "READSET_ADMIN_TOKEN="+c.Credentials.AdminToken), diagnostics
	return command, diagnostics
}

func (c *Cluster) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command, diagnostics := c.newCommand(ctx, arguments...)
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("readset %s: %w: %s", arguments[0], err, diagnostics.Bytes())
	}
	return output, nil
}

func (c *Cluster) deployApp(ctx context.Context) error {
	_, err := c.runCommand(ctx, "deploy", "--app", c.local.GetPath("app"), "--url", c.ListServerURLs()[0])
	return err
}

// DeployNewVersion changes the module of the load boards, though not their results, and deploys it.
func (c *Cluster) DeployNewVersion(ctx context.Context) error {
	source, err := fs.ReadFile(dispatch.GetTypeScriptSources(), "loads.ts")
	if err != nil {
		return err
	}
	c.deployCount++
	source = fmt.Appendf(source, "\nexport const deployCount = query({ args: {}, handler: () => %d });\n", c.deployCount)
	if err := os.WriteFile(filepath.Join(c.local.GetPath("app"), "loads.ts"), source, 0o600); err != nil {
		return err
	}
	return c.deployApp(ctx)
}

// MeasureSmallestTableBytes returns the size of the table files of the storage node that has the least.
func (c *Cluster) MeasureSmallestTableBytes() int64 {
	smallest := int64(math.MaxInt64)
	for _, node := range c.ListStorageNodes() {
		smallest = min(smallest, node.measureFiles(tableExtension))
	}
	return smallest
}
