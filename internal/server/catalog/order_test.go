package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
	"github.com/readset/readset/internal/testing/knownissue"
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

func TestEarlierGoServerWaitsForAPendingTypeScriptDeploy(t *testing.T) {
	for name, isRestart := range map[string]bool{"restart of a refused version": true, "delayed first start": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			oldApp, newApp := &readset.App{Version: "1"}, &readset.App{Version: "2"}
			readset.NewTable[item](oldApp, "trucks", "id")
			readset.NewTable[integerItem](newApp, "trucks", "id")
			previous := c.buildApp(oldApp)
			previous.StartTime = time.Now().Add(-time.Hour)
			require.NoError(t, c.startHookedNode(previous, func(int) {}).RegisterGoApp(t.Context(), false))
			row := []value.Value{value.NewNumber(1), value.NewNumber(0.5)}
			c.store.Write(kv.Pair{Key: row[0].AppendKey(schema.GetIndexPrefix(1)), Value: value.AppendRow(nil, row)})
			refused := c.buildApp(newApp)
			if refused.AllowsBreakingChanges = true; isRestart {
				require.ErrorContains(t, c.startHookedNode(refused, func(int) {}).RegisterGoApp(t.Context(), false), "the schema is refused")
			} else {
				refused.StartTime = time.Now().Add(-time.Minute)
			}
			deployer := c.startHookedNode(previous, func(int) {})
			require.NoError(t, c.deploy(deployer, "plain"))
			node := c.startHookedNode(refused, func(int) { // before the deploy, which its first maintenance could advance
				version, err := deployer.Call("items:version", "")
				assert.NoError(t, err)
				assert.Equal(t, `"indexed"`, version, "the Go server must propose nothing before this bundle is active")
			})
			ctx, cancel := context.WithCancel(t.Context())
			_, err := c.startHookedNode(previous, func(int) { cancel() }).Deploy(ctx, []byte("indexed"), catalog.DeployOptions{AllowsBreakingChanges: true})
			require.ErrorIs(t, err, context.Canceled)

			registered := make(chan error, 1)
			go func() { registered <- node.RegisterGoApp(t.Context(), false) }()
			time.Sleep(200 * time.Millisecond) // lets it see the pending deploy
			assert.NoError(t, c.deploy(deployer, "indexed"))
			require.ErrorContains(t, <-registered, "the schema is refused")
		})
	}
}

func TestEarlierTypeScriptDeployCannotReplaceAPendingGoUpgrade(t *testing.T) {
	c := newCluster(t)
	oldApp, newApp := &readset.App{Version: "1"}, &readset.App{Version: "2"}
	readset.NewTable[item](oldApp, "trucks", "id")
	readset.NewTable[integerItem](newApp, "trucks", "id")
	previous, next := c.buildApp(oldApp), c.buildApp(newApp)
	previous.StartTime, next.AllowsBreakingChanges = time.Now().Add(-time.Hour), true
	deployer := c.startHookedNode(previous, func(int) {})
	require.NoError(t, deployer.RegisterGoApp(t.Context(), false))
	at, err := c.store.GetFreshStamp(time.Second)
	require.NoError(t, err)
	delayed := catalog.DeployOptions{StartTime: at.Timestamp - uint64(time.Minute.Microseconds())}

	var deployErr error
	upgrader := c.startHookedNode(next, func(activationNumber int) {
		if activationNumber == 2 { // the first has published the target
			_, deployErr = deployer.Deploy(t.Context(), []byte("plain"), delayed)
		}
	})
	require.NoError(t, upgrader.RegisterGoApp(t.Context(), false))
	require.ErrorContains(t, deployErr, "a later deploy replaced this one")
}

func TestVersionThatWaitedForATypeScriptDeployCannotReplaceALaterOne(t *testing.T) {
	c := newCluster(t)
	previous, delayed := c.buildApp(&readset.App{Version: "1"}), c.buildApp(&readset.App{Version: "2"})
	previous.StartTime, delayed.StartTime = time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)
	deployer := c.startHookedNode(previous, func(int) {})
	require.NoError(t, deployer.RegisterGoApp(t.Context(), false))
	require.NoError(t, c.deploy(deployer, "plain"))
	waitContext, cancelWait := context.WithCancel(t.Context())
	defer cancelWait()
	attemptCount := 0 // CheckServing precedes each attempt to propose, so the first two run without cancellation
	waiting := catalogtest.Start(t, catalog.Config{GoApp: delayed, LoadBundle: loadBundle, Store: c.store, CheckServing: func() error {
		if attemptCount++; attemptCount == 3 {
			cancelWait()
		}
		return nil
	}})
	waiting.Close()
	ctx, cancel := context.WithCancel(t.Context())
	_, err := c.startHookedNode(previous, func(int) { cancel() }).Deploy(ctx, []byte("indexed"), catalog.DeployOptions{})
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, waiting.RegisterGoApp(waitContext, false), context.Canceled)
	pending, err := catalog.ReadSchema(c.store)
	require.NoError(t, err)
	require.NotNil(t, pending.Tables[0].Change, "the TypeScript deploy is still pending")
	require.NoError(t, c.deploy(deployer, "indexed"))
	c.mustRegisterApp(&readset.App{Version: "3"}, false)
	c.requireRefusedApp(&readset.App{Version: "2"}, "--rollback")
}

func TestStartTimeIsNeverBeforeTheStart(t *testing.T) {
	const delay = 5 * time.Second
	for name, test := range map[string]struct {
		requestDelay, replyDelay time.Duration
		slowCount                int
		maxLateness              time.Duration
	}{
		"a slow request":    {delay, 0, 1, time.Second},
		"a slow reply":      {0, delay, 1, 0},
		"only slow replies": {0, delay, 100, 0},
		"a slow path":       {delay, delay, 100, delay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime, fetchCount := time.Now(), 0
				estimate, err := catalog.EstimateStartTime(startTime, func() (kv.Timestamp, error) {
					if fetchCount++; fetchCount <= test.slowCount {
						time.Sleep(test.requestDelay)
						defer time.Sleep(test.replyDelay)
					}
					return kv.Timestamp(time.Now().UnixMicro()), nil
				})
				require.NoError(t, err)
				require.WithinRange(t, time.UnixMicro(int64(estimate)), startTime, startTime.Add(test.maxLateness))
			})
		})
	}
}

type unavailableStore struct{ kv.Store }

func (unavailableStore) GetFreshStamp(time.Duration) (kv.Stamp, error) {
	return kv.Stamp{}, kv.ErrUnavailable
}

func TestDeployDuringAnOutageIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := catalog.New(catalog.Config{Store: unavailableStore{kvtest.NewStore(host.NewSystem())}, LoadBundle: loadBundle})
		defer node.Close()
		_, err := node.Deploy(t.Context(), []byte("plain"), catalog.DeployOptions{})
		require.Equal(t, errorcode.Unavailable, function.ToError(err).Code)
		require.ErrorContains(t, err, "nothing was deployed")
	})
}
