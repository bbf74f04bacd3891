package catalog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/keyspace"
)

// recordRestore makes the present state that of a restored backup.
func (c *cluster) recordRestore() {
	stamp, err := c.store.GetFreshStamp(time.Minute)
	require.NoError(c, err)
	restored := keyspace.RestoreRecord{BackupTimestamp: stamp.Timestamp, EndTimestamp: stamp.Timestamp}
	_, err = c.store.Commit(&kv.Transaction{Snapshot: stamp, Writes: []kv.Pair{restored.ToPair()}}, time.Minute)
	require.NoError(c, err)
}

func TestDeployThatARestoreContainsIsCanceled(t *testing.T) {
	c := newCluster(t)
	deployer := c.startLoadedNode(9000)
	deployer.Close()
	ctx, kill := context.WithCancel(t.Context())
	_, err := deployer.Deploy(ctx, []byte("indexed"), catalog.DeployOptions{Report: func(catalog.Progress) { kill() }})
	require.ErrorIs(t, err, context.Canceled)
	require.True(t, catalog.HasUnfinishedDeploy(c.store))
	c.recordRestore()

	node := c.startNode()
	c.waitUntil(func() bool { return !catalog.HasUnfinishedDeploy(c.store) })
	require.Equal(t, `"plain"`, node.MustCall(t, "items:version", ""))
	require.NoError(t, c.deploy(node, "indexed"))
	require.Equal(t, `"0"`, node.MustCall(t, "items:compare", ""))
}
