package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

// outdatedStore has not learned of the upgrade of its cluster.
type outdatedStore struct{ kv.Store }

func (outdatedStore) GetClusterVersion() clusterversion.Version { return clusterversion.Initial }

func TestExactHistoryStartsAfterTheLastCommitOfAnOutdatedServer(t *testing.T) {
	c := newCluster(t)
	outdated := catalogtest.Start(t, catalog.Config{Store: outdatedStore{c.store}, LoadBundle: loadBundle})
	require.NoError(t, c.deploy(outdated, "plain"))
	_, err := catalog.ReadExactStartTime(c.store, c.store.GetNewestStamp())
	require.ErrorContains(t, err, "until a server has recorded the upgrade")

	var lastOutdatedTime, startTime kv.Timestamp
	activationErrors := make(chan error, 2)
	catalogtest.Start(t, catalog.Config{LoadBundle: loadBundle, Store: hookedStore{c.store, func() {
		timestamp := c.store.GetNewestStamp().Timestamp
		_, err := outdated.Call("items:put", `{"Rows":[{"id":1,"rate":1}]}`)
		if err == nil {
			lastOutdatedTime = timestamp
		}
		activationErrors <- err
	}}})
	require.NoError(t, <-activationErrors)
	require.ErrorContains(t, <-activationErrors, "the catalog needs cluster version 16")
	c.waitUntil(func() bool {
		startTime, err = catalog.ReadExactStartTime(c.store, c.store.GetNewestStamp())
		return err == nil
	})
	require.Greater(t, startTime, lastOutdatedTime)
}
