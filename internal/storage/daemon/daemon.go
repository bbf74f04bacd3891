// Package daemon runs a storage node on a real disk and real sockets.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/readset/readset/internal/base/durable"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/poller"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
)

const (
	// storeDirectoryName is the subdirectory of the data directory that holds the current store.
	storeDirectoryName = "store"
	// A store with less free space receives no replicas, so that the repair of one full disk does not fill
	// the next. It covers the two largest regions that can arrive at once, and their compaction.
	diskReserveBytes  = 2 << 30
	diskCheckInterval = time.Second
)

// Options describes a storage node.
type Options struct {
	DataDirectory string
	ListenAddress string
	// Network.Address is the advertised address; the default is the listener's. Network.TLS is
	// required beyond loopback.
	Network         transport.Options
	JoinAddresses   []string
	Zone            string
	BlockCacheBytes int64
	Tuning          storage.Tuning
	// MaxClusterVersion is storage.Config.MaxClusterVersion.
	MaxClusterVersion clusterversion.Version
	// DrainTimeout is how long Stop may take to hand over the node's leaderships.
	DrainTimeout time.Duration
	Logger       *slog.Logger // may be nil
}

// Daemon keeps a storage node running. If the cluster finds the node's disk to be older than what
// the node has acknowledged, the daemon moves the store aside, and joins again with an empty one.
type Daemon struct {
	options  Options
	clock    clockFile
	registry atomic.Pointer[prometheus.Registry] // of the current store
	cancel   context.CancelFunc
	done     chan struct{}
	err      error // valid once done is closed
}

// instance is one run of one store.
type instance struct {
	engine   engine.Engine
	mesh     *mesh.Mesh
	node     *storage.Node
	failures chan error
}

// Start returns when the node is listening.
func Start(options Options) (*Daemon, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if err := checkAddresses(options); err != nil {
		return nil, err
	}
	if err := durable.CreateDirectories(vfs.Default, options.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	if err := checkAdvertisedAddress(options, 0, addressProbeTimeout); err != nil {
		return nil, err
	}
	d := &Daemon{options: options, done: make(chan struct{})}
	d.clock = clockFile{path: filepath.Join(options.DataDirectory, clockFileName), readClock: readBootClock}
	running, err := d.recoverFromFailure(d.startInstance())
	if err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, d.cancel = context.WithCancel(context.Background())
	go func() {
		defer close(d.done)
		d.err = d.supervise(ctx, running)
	}()
	return d, nil
}

func checkAddresses(options Options) error {
	listenAddress, err := net.ResolveTCPAddr("tcp", options.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen address %q: %w", options.ListenAddress, err)
	}
	if !listenAddress.IP.IsLoopback() && options.Network.TLS == nil {
		return fmt.Errorf("refusing to listen on %s, beyond loopback, without authentication: "+
			"run \"readset certs create\", and pass --certs-dir", options.ListenAddress)
	}
	advertised := cmp.Or(options.Network.Address, options.ListenAddress)
	if host, port, err := net.SplitHostPort(advertised); err != nil || host == "" || port == "0" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("other nodes cannot dial %q: pass this node's fixed host:port as --advertise", advertised)
	}
	return nil
}

// Done is closed when the node has stopped or failed.
func (d *Daemon) Done() <-chan struct{} { return d.done }

// Stop stops the node, and returns the failure that ended it before, if any.
func (d *Daemon) Stop() error {
	d.cancel()
	<-d.done
	return d.err
}

// Gather implements prometheus.Gatherer.
func (d *Daemon) Gather() ([]*dto.MetricFamily, error) { return d.registry.Load().Gather() }

func (d *Daemon) supervise(ctx context.Context, running *instance) error {
	for ticks := time.Tick(diskCheckInterval); ; {
		if usage, err := vfs.Default.GetDiskUsage(d.options.DataDirectory); err == nil {
			running.node.SetDiskSpace(usage.TotalBytes, usage.AvailBytes, isDiskFull(usage))
		}
		_ = d.clock.saveTime(running.node.GetMeasuredTime()) // without the file, the next start is like one after a reboot
		select {
		case <-ticks:
		case <-ctx.Done():
			running.node.Drain(d.options.DrainTimeout)
			return running.stop()
		case failure := <-running.failures:
			var err error
			if running, err = d.recoverFromFailure(nil, errors.Join(failure, running.stop())); err != nil {
				return err
			}
		}
	}
}

func isDiskFull(usage vfs.DiskUsage) bool { return usage.AvailBytes < diskReserveBytes }

// recoverFromFailure passes its arguments through, unless err is storage.ErrRestartRequired or storage.ErrDiskBehind.
func (d *Daemon) recoverFromFailure(running *instance, err error) (*instance, error) {
	if err == nil {
		return running, nil
	}
	if errors.Is(err, storage.ErrRestartRequired) {
		d.options.Logger.Warn("restarting the store without waiting for the missing nodes", "cause", err)
		return d.startInstance()
	}
	if !errors.Is(err, storage.ErrDiskBehind) {
		return nil, fmt.Errorf("storage node in %s: %w", d.options.DataDirectory, err)
	}
	oldDirectory := d.getStoreDirectory() + ".behind-" + time.Now().UTC().Format("20060102T150405.000Z")
	d.options.Logger.Warn("the disk has lost acknowledged writes; rejoining as a new store",
		"old_store_directory", oldDirectory, "cause", err)
	if err := os.Rename(d.getStoreDirectory(), oldDirectory); err != nil {
		return nil, err
	}
	return d.startInstance()
}

func (d *Daemon) getStoreDirectory() string {
	return filepath.Join(d.options.DataDirectory, storeDirectoryName)
}

func (d *Daemon) startInstance() (*instance, error) {
	options, system := d.options, host.NewSystem()
	network, registry := options.Network, prometheus.NewRegistry()
	network.Registerer = registry
	network.Logger, network.Address = options.Logger, cmp.Or(network.Address, options.ListenAddress)
	var err error
	if network.Listener, err = net.Listen("tcp", options.ListenAddress); err != nil {
		return nil, err
	}
	carrier, err := transport.NewTCP(network)
	if err != nil {
		return nil, errors.Join(err, network.Listener.Close())
	}
	running := &instance{
		mesh:     mesh.New(system, carrier, mesh.Options{Address: network.Address, CanRelay: true, Logger: options.Logger, Registerer: registry}),
		failures: make(chan error, 1),
	}
	running.engine, err = engine.OpenPebble(d.getStoreDirectory(), engine.PebbleOptions{
		BlockCacheBytes: options.BlockCacheBytes, Logger: options.Logger, Registerer: registry, MeasuredSpans: keys.SpansByKind,
	})
	if err != nil {
		running.mesh.Close()
		return nil, err
	}
	d.registry.Store(registry)
	running.node, err = storage.Start(storage.Config{
		Host: system, Mesh: running.mesh, Engine: running.engine, Address: network.Address, Zone: options.Zone,
		Connections: carrier, ReceiveAsGuest: carrier.ReceiveAsGuest, LogSignal: poller.NewThreadSignal(system.NewSignal()), MaxClusterVersion: options.MaxClusterVersion,
		CheckAddress:  func(storeID uint64) error { return checkAdvertisedAddress(options, storeID, addressProbeTimeout) },
		JoinAddresses: options.JoinAddresses, Logger: options.Logger, Registerer: registry, Tuning: options.Tuning, MeasuredTime: d.clock.loadTime(),
		OnFailure: func(err error) {
			select {
			case running.failures <- err:
			default: // the first failure is the cause
			}
		},
	})
	if err != nil {
		running.mesh.Close()
		return nil, errors.Join(err, running.engine.Close())
	}
	return running, nil
}

func (i *instance) stop() error {
	i.node.Stop()
	i.mesh.Close()
	return i.engine.Close()
}
