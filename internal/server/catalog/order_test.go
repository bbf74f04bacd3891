package catalog_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/knownissue"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

func TestDelayedDeployCannotReplaceALaterOne(t *testing.T) {
	c := newCluster(t)
	node := c.startLoadedNode(0)
	for _, later := range []string{"plain", "plain2"} { // the first is current already
		start, err := c.store.GetFreshStamp(catalogtest.Timeout)
		require.NoError(t, err)
		laterStart, err := c.store.GetFreshStamp(catalogtest.Timeout)
		require.NoError(t, err)
		_, err = node.Deploy(t.Context(), []byte(later), catalog.DeployOptions{StartTime: laterStart.Timestamp})
		require.NoError(t, err)
		_, err = node.Deploy(t.Context(), []byte("indexed"), catalog.DeployOptions{StartTime: start.Timestamp})
		require.ErrorContains(t, err, "a later deploy replaced this one")
		require.Equal(t, fmt.Sprintf("%q", later), node.MustCall(t, "items:version", ""))
	}
}

// replyLosingStore calls duringOutage after its first activation, and then repeats that as a client of storage does.
type replyLosingStore struct {
	kv.Store
	duringOutage func()
}

func (s *replyLosingStore) ActivateCatalog(expectedVersion, version uint64, timeout time.Duration) error {
	if s.duringOutage != nil && s.Store.ActivateCatalog(expectedVersion, version, timeout) == nil {
		s.duringOutage()
		s.duringOutage = nil
	}
	return s.Store.ActivateCatalog(expectedVersion, version, timeout)
}

func TestDeployWhoseReplyIsLostTakesEffectOnce(t *testing.T) {
	c := newCluster(t)
	other := c.startLoadedNode(0)
	node := catalogtest.Start(t, catalog.Config{LoadBundle: loadBundle, Store: &replyLosingStore{c.store, func() {
		require.NoError(t, c.deploy(other, "plain"))
	}}})
	node.Close()
	require.ErrorContains(t, c.deploy(node, "plain2"), "a later deploy replaced this one")
	require.Equal(t, `"plain"`, other.MustCall(t, "items:version", ""))
}

func TestGoServerThatWaitedForStorageCannotReplaceALaterVersion(t *testing.T) {
	c := newCluster(t)
	c.mustRegisterApp(bundles["plain2"], false)
	for _, isRollback := range []bool{false, true} {
		delayed := c.buildApp(bundles["plain"])
		delayed.StartTime = time.Now().Add(-time.Hour)
		require.ErrorContains(t, c.startHookedNode(delayed, func(int) {}).RegisterGoApp(t.Context(), isRollback), "a later deploy replaced this one")
	}
	c.requireRefusedApp(bundles["plain"], "--rollback")
}

// storeWithoutCatalog has lost the region of the catalog.
type storeWithoutCatalog struct{ kv.Store }

func (s storeWithoutCatalog) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if ranges[0].Span.Start[0] == kv.CatalogPrefix {
		return nil, kv.ErrUnavailable
	}
	return s.Store.Read(at, ranges, timeout)
}

func TestKnownIssueStartingServerNeedsTheRegionOfTheCatalog(t *testing.T) {
	c := newCluster(t)
	c.startLoadedNode(0)
	_, err := catalogtest.Start(t, catalog.Config{LoadBundle: loadBundle, Store: storeWithoutCatalog{c.store}}).Call("items:version", "")
	require.True(t, err == nil || errors.Is(err, kv.ErrUnavailable), err)
	knownissue.ExpectFailure(t, err)
}
