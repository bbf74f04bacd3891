// Package localcluster runs a whole cluster on this machine, with real sockets and disks: either one
// process per node, or storage nodes inside the calling process.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/readset/readset/internal/cluster/certs"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/server/auth"
)

// The files that a cluster keeps in its data directory.
const (
	// ManifestFile lists the nodes while the cluster is being served.
	ManifestFile   = "cluster.json"
	AdminTokenFile = "admin-token"
	JWTSecretFile  = "jwt-secret"
	CertsDirectory = "certs"
)

const maxNodeCount = 250

// Options describes a cluster of processes.
type Options struct {
	// DataDirectory is created, or holds a cluster to start again.
	DataDirectory string
	// Command starts the readset command line. Default: this process's executable.
	Command []string
	// StorageNodeCount may exceed that of an existing cluster. Default: the existing count, or 3. A
	// new cluster keeps three replicas if it has that many nodes, and otherwise one.
	StorageNodeCount int
	ServerCount      int
	// StorageArguments and ServerArguments are appended to the nodes' commands.
	StorageArguments, ServerArguments []string
	// DivideMemory, if set, returns the --memory of each node. StorageArguments and ServerArguments override that.
	DivideMemory func(nodeCount int) int64
	// AdjustCommand, if set, returns the command to run instead, for the node with an index among those of its role.
	AdjustCommand func(role string, index int, command []string) []string
	// Environment holds additional NAME=value entries for all nodes.
	Environment []string
	// AdminToken and JWTSecret replace the stored secrets. Default: those, or new random ones.
	AdminToken, JWTSecret string
	// HasDistinctIPs gives each new node its own address in 127.0.0.0/8, from which it also dials,
	// so that a packet filter can tell the links apart.
	HasDistinctIPs bool
	// HasNodeTLS secures the connections between nodes, with certificates in CertsDirectory.
	HasNodeTLS bool
	// DeployGoApp, if set, runs once the first server listens. Servers with another Go version than the cluster's need it to become ready.
	DeployGoApp func(ctx context.Context, cluster *Cluster) error
	// Deploy, if set, runs once the servers are ready, and before ManifestFile is written.
	Deploy func(ctx context.Context, cluster *Cluster) error
	Logger *slog.Logger // may be nil
}

// Cluster is a set of child processes. It restarts none by itself, and none outlives this process.
type Cluster struct {
	// StorageNodes grows in AddStorageNode.
	StorageNodes, Servers []*Node
	AdminToken, JWTSecret string

	options       Options
	layout        *layout
	nodeTLS       *tls.Config
	httpTransport *http.Transport

	mutex     sync.Mutex // guards the manifest
	isServing bool
}

// Start returns when every server is ready. The context bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if len(options.Command) == 0 {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		options.Command = []string{executable}
	}
	layout, err := openLayout(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, layout: layout, httpTransport: &http.Transport{DisableKeepAlives: true}}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.prepareDirectory(); err != nil {
		return err
	}
	for index := range c.layout.StorageAddresses {
		c.StorageNodes = append(c.StorageNodes, c.newStorageNode(index))
	}
	for index := range c.options.ServerCount {
		c.Servers = append(c.Servers, c.newServer(index))
	}
	if err := startNodes(ctx, c.StorageNodes); err != nil {
		return err
	}
	client, err := c.NewClient()
	if err != nil {
		return err
	}
	if err := c.layout.initializeStorage(ctx, client); err != nil {
		return err
	}
	if err := c.startServers(ctx); err != nil {
		return err
	}
	if c.options.Deploy != nil {
		if err := c.options.Deploy(ctx, c); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isServing = true
	return c.writeManifest()
}

func (c *Cluster) prepareDirectory() (err error) {
	c.layout.HasNodeTLS = c.options.HasNodeTLS
	if err := c.layout.growStorage(c.options.StorageNodeCount, 3, c.options.HasDistinctIPs); err != nil {
		return err
	}
	if err := c.layout.growServers(c.options.ServerCount, c.options.HasDistinctIPs); err != nil {
		return err
	}
	// Otherwise a node that was restarted by hand would answer the health checks of its replacement.
	for _, address := range slices.Concat(c.layout.StorageAddresses, c.layout.ServerAddresses[:c.options.ServerCount]) {
		if err := checkAddressIsFree(address); err != nil {
			return fmt.Errorf("a node of the cluster in %s may still be running: %w", c.layout.directory, err)
		}
	}
	if err := os.Remove(c.GetPath(ManifestFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if c.AdminToken, err = prepareSecret(c.GetPath(AdminTokenFile), c.options.AdminToken); err != nil {
		return err
	}
	if c.JWTSecret, err = prepareSecret(c.GetPath(JWTSecretFile), c.options.JWTSecret); err != nil || !c.options.HasNodeTLS {
		return err
	}
	if err := certs.Create(c.GetPath(CertsDirectory), nil, 365*24*time.Hour); err != nil {
		return err
	}
	c.nodeTLS, err = certs.LoadNodeConfig(c.GetPath(CertsDirectory))
	return err
}

func prepareSecret(path, replacement string) (string, error) {
	if replacement == "" {
		return auth.LoadOrCreateSecret(path)
	}
	return replacement, renameio.WriteFile(path, []byte(replacement+"\n"), 0o600)
}

func (c *Cluster) startServers(ctx context.Context) error {
	if c.options.DeployGoApp == nil || len(c.Servers) == 0 {
		return startNodes(ctx, c.Servers)
	}
	first := c.Servers[0]
	if err := first.Start(); err != nil {
		return err
	}
	if err := first.waitForEndpoint(ctx, "/healthz"); err != nil {
		return err
	}
	if err := c.options.DeployGoApp(ctx, c); err != nil {
		return err
	}
	if err := startNodes(ctx, c.Servers[1:]); err != nil {
		return err
	}
	return first.WaitUntilReady(ctx)
}

func startNodes(ctx context.Context, nodes []*Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// newNode returns a node whose command has the flags that both roles take, then arguments.
func (c *Cluster) newNode(role string, index int, name, address string, arguments ...string) *Node {
	command := append(slices.Clone(c.options.Command), role,
		"--listen", address,
		"--join", strings.Join(c.layout.StorageAddresses, ","),
		"--admin-token-file", c.GetPath(AdminTokenFile))
	if ip, _, _ := net.SplitHostPort(address); c.options.HasDistinctIPs {
		command = append(command, "--source-ip", ip)
	}
	if c.options.DivideMemory != nil {
		command = append(command, "--memory", strconv.FormatInt(c.options.DivideMemory(len(c.layout.StorageAddresses)+c.options.ServerCount), 10))
	}
	if c.options.HasNodeTLS {
		command = append(command, "--certs-dir", c.GetPath(CertsDirectory))
	}
	if command = append(command, arguments...); c.options.AdjustCommand != nil {
		command = c.options.AdjustCommand(role, index, command)
	}
	return &Node{Role: role, Name: name, Address: address, LogFile: c.GetPath(name + ".log"), Command: command, cluster: c}
}

func (c *Cluster) newStorageNode(index int) *Node {
	name, metricsAddress := getStorageName(index), c.layout.MetricsAddresses[index]
	node := c.newNode(RoleStorage, index, name, c.layout.StorageAddresses[index],
		append([]string{"--data-dir", c.GetPath(name), "--http-listen", metricsAddress}, c.options.StorageArguments...)...)
	node.DataDirectory, node.AdminURL = c.GetPath(name), "http://"+metricsAddress
	return node
}

func (c *Cluster) newServer(index int) *Node {
	arguments := c.options.ServerArguments
	if !slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--jw") }) {
		arguments = append([]string{"--jwt-secret-file", c.GetPath(JWTSecretFile)}, arguments...)
	}
	node := c.newNode(RoleServer, index, fmt.Sprintf("server-%d", index+1), c.layout.ServerAddresses[index], arguments...)
	node.URL = "http://" + node.Address
	node.AdminURL = node.URL
	return node
}

// GetPath returns the absolute path of a file in the data directory.
func (c *Cluster) GetPath(name string) string { return c.layout.getPath(name) }

// GetStorageAddresses returns the value of --join.
func (c *Cluster) GetStorageAddresses() []string { return slices.Clone(c.layout.StorageAddresses) }

// GetURLs returns the base URL of each server.
func (c *Cluster) GetURLs() []string {
	var urls []string
	for _, server := range c.Servers {
		urls = append(urls, server.URL)
	}
	return urls
}

// NewClient returns a client of the storage nodes, which the caller closes.
func (c *Cluster) NewClient() (*kvclient.Client, error) {
	return kvclient.Dial(kvclient.Options{Seeds: c.GetStorageAddresses()}, transport.Options{TLS: c.nodeTLS})
}

// AddStorageNode starts one more storage node, with an empty disk.
func (c *Cluster) AddStorageNode(ctx context.Context) (*Node, error) {
	index := len(c.StorageNodes)
	if err := c.layout.growStorage(index+1, 0, c.options.HasDistinctIPs); err != nil {
		return nil, err
	}
	node := c.newStorageNode(index)
	c.mutex.Lock()
	c.StorageNodes = append(c.StorageNodes, node)
	c.mutex.Unlock()
	return node, startNodes(ctx, []*Node{node})
}

// Stop ends the servers, then the storage nodes, and releases the data directory.
func (c *Cluster) Stop() {
	c.mutex.Lock()
	wasServing := c.isServing
	c.isServing = false
	c.mutex.Unlock()
	for _, nodes := range [][]*Node{c.Servers, c.StorageNodes} {
		var stopping sync.WaitGroup
		for _, node := range nodes {
			stopping.Go(node.Stop)
		}
		stopping.Wait()
	}
	c.layout.close()
	if wasServing {
		c.options.Logger.Info("stopped the cluster", "data_directory", c.layout.directory)
	}
}

func (c *Cluster) recordStart(node *Node, running *process) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.process, node.PID = running, running.handle.Pid
	if !c.isServing {
		return nil
	}
	return c.writeManifest()
}

func (c *Cluster) reportExit(node *Node, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isServing {
		c.options.Logger.Warn("a node has ended, and is not restarted", "node", node.Name, "error", err, "log_file", node.LogFile)
	}
}

func (c *Cluster) writeManifest() error {
	return writeJSON(c.GetPath(ManifestFile), map[string]any{
		"nodes":          slices.Concat(c.StorageNodes, c.Servers),
		"adminTokenFile": c.GetPath(AdminTokenFile),
		"jwtSecretFile":  c.GetPath(JWTSecretFile),
	})
}
