package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
)

// startupTimeout bounds each step of starting a cluster.
const startupTimeout = 60 * time.Second

// initializeStorage bootstraps the running nodes of a new layout, and waits until the cluster serves
// reads. It closes client.
func (l *layout) initializeStorage(ctx context.Context, client *kvclient.Client) error {
	defer client.Close()
	defer context.AfterFunc(ctx, client.Close)()
	err := l.bootstrapOnce(client)
	if err == nil {
		err = waitUntilReadable(client)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (l *layout) bootstrapOnce(client *kvclient.Client) error {
	if l.IsInitialized {
		return nil
	}
	replicationFactor := uint32(3)
	if len(l.StorageAddresses) < 3 {
		replicationFactor = 1
	}
	if err := client.Bootstrap(replicationFactor, startupTimeout); err != nil && !errors.Is(err, kvclient.ErrAlreadyInitialized) {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	l.IsInitialized = true
	return l.save()
}

func waitUntilReadable(client *kvclient.Client) error {
	stamp, err := client.GetFreshStamp(startupTimeout)
	if err != nil {
		return err
	}
	_, err = client.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: []byte{kv.CatalogPrefix}}}}, startupTimeout)
	return err
}
