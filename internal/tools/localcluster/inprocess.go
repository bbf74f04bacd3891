package localcluster

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/daemon"
)

// InProcessOptions describes storage nodes that run inside this process.
type InProcessOptions struct {
	// DataDirectory is created, or holds a cluster to start again.
	DataDirectory string
	// StorageNodeCount is as in Options, but a new cluster's default is 1.
	StorageNodeCount int
	Tuning           storage.Tuning
	Logger           *slog.Logger // may be nil
}

// InProcess is a storage tier inside this process, on loopback sockets. It is not safe for
// concurrent use.
type InProcess struct {
	// Nodes has nil for a stopped node.
	Nodes []*daemon.Daemon

	options InProcessOptions
	layout  *layout
}

// StartInProcess returns when the cluster serves reads. The context bounds only the start.
func StartInProcess(ctx context.Context, options InProcessOptions) (*InProcess, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	layout, err := openLayout(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	c := &InProcess{options: options, layout: layout}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *InProcess) start(ctx context.Context) error {
	c.layout.HasNodeTLS = false
	if err := c.layout.growStorage(c.options.StorageNodeCount, 1, false); err != nil {
		return err
	}
	c.Nodes = make([]*daemon.Daemon, len(c.layout.StorageAddresses))
	for index := range c.Nodes {
		if err := c.StartNode(index); err != nil {
			return err
		}
	}
	client, err := c.NewClient(nil)
	if err != nil {
		return err
	}
	return c.layout.initializeStorage(ctx, client)
}

// GetStorageAddresses returns the address of each node.
func (c *InProcess) GetStorageAddresses() []string { return slices.Clone(c.layout.StorageAddresses) }

// GetDataDirectory returns the data directory of a node.
func (c *InProcess) GetDataDirectory(index int) string {
	return c.layout.getPath(getStorageName(index))
}

// NewClient returns a client, which the caller closes. registerer may be nil.
func (c *InProcess) NewClient(registerer prometheus.Registerer) (*kvclient.Client, error) {
	options := kvclient.Options{Seeds: c.GetStorageAddresses(), Logger: c.options.Logger, Registerer: registerer}
	return kvclient.Dial(options, transport.Options{})
}

// StartNode starts a stopped node again.
func (c *InProcess) StartNode(index int) (err error) {
	c.Nodes[index], err = daemon.Start(daemon.Options{
		DataDirectory: c.GetDataDirectory(index),
		ListenAddress: c.layout.StorageAddresses[index],
		JoinAddresses: c.GetStorageAddresses(),
		Tuning:        c.options.Tuning,
		Logger:        c.options.Logger.With("node", getStorageName(index)),
	})
	return err
}

// StopNode returns the failure that ended the node before, if any.
func (c *InProcess) StopNode(index int) error {
	node := c.Nodes[index]
	if c.Nodes[index] = nil; node == nil {
		return nil
	}
	return node.Stop()
}

// Stop stops all nodes, and releases the data directory.
func (c *InProcess) Stop() error {
	defer c.layout.close()
	var failures []error
	for index := range c.Nodes {
		failures = append(failures, c.StopNode(index))
	}
	return errors.Join(failures...)
}
