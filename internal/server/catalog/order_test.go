package catalog_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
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

func (s *replyLosingStore) ActivateCatalog(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	if s.duringOutage != nil && s.Store.ActivateCatalog(expectedVersion, version, retainedTimestamp, timeout) == nil {
		s.duringOutage()
		s.duringOutage = nil
	}
	return s.Store.ActivateCatalog(expectedVersion, version, retainedTimestamp, timeout)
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

func TestDelayedGoDeployCannotReplaceALaterOne(t *testing.T) {
	c := newCluster(t)
	start, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(t, err)
	c.mustDeployApp(bundles["plain2"], false)
	_, err = c.startGoNode(bundles["plain"]).DeployGoVersion(t.Context(), "plain", catalog.DeployOptions{StartTime: start.Timestamp})
	require.ErrorContains(t, err, "a later deploy replaced this one")
}

// storeWithoutCatalog has lost the majority of the region of the catalog.
type storeWithoutCatalog struct {
	kv.Store
	hasReplica bool
}

func (s storeWithoutCatalog) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if ranges[0].Span.Start[0] == kv.CatalogPrefix && (!ranges[0].IsImmutable || !s.hasReplica) {
		return nil, kv.ErrUnavailable
	}
	return s.Store.Read(at, ranges, timeout)
}

func TestStartingServerNeedsNoMajorityOfTheCatalogsRegion(t *testing.T) {
	c := newCluster(t)
	c.startLoadedNode(0)
	_, err := catalogtest.Start(t, catalog.Config{LoadBundle: loadBundle, Store: storeWithoutCatalog{c.store, true}}).Call("items:version", "")
	require.NoError(t, err)
}

func TestKnownIssueStartingServerNeedsAReplicaOfTheCatalog(t *testing.T) {
	c := newCluster(t)
	c.startLoadedNode(0)
	_, err := catalogtest.Start(t, catalog.Config{LoadBundle: loadBundle, Store: storeWithoutCatalog{c.store, false}}).Call("items:version", "")
	require.True(t, err == nil || errors.Is(err, kv.ErrUnavailable), err)
	knownissue.ExpectFailure(t, err)
}

func TestEarlierGoDeployCannotReplaceAPendingTypeScriptDeploy(t *testing.T) {
	c := newCluster(t)
	c.startLoadedNode(1).Close()
	start, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(t, err)
	waiting := c.startHookedNode(c.buildApp(&readset.App{Version: "1"}), func(int) {})
	deployer := c.startHookedNode(nil, func(activationNumber int) {
		if activationNumber == 2 {
			_, err = waiting.DeployGoVersion(t.Context(), "1", catalog.DeployOptions{StartTime: start.Timestamp})
		}
	})
	require.NoError(t, c.deploy(deployer, "indexed"))
	require.ErrorContains(t, err, "a later deploy replaced this one")
}

func TestEarlierTypeScriptDeployCannotReplaceAPendingGoUpgrade(t *testing.T) {
	c := newCluster(t)
	oldApp, newApp := &readset.App{Version: "1"}, &readset.App{Version: "2"}
	readset.NewTable[item](oldApp, "trucks", "id")
	readset.NewTable[integerItem](newApp, "trucks", "id")
	previous, next := c.buildApp(oldApp), c.buildApp(newApp)
	deployer := c.startHookedNode(previous, func(int) {})
	require.NoError(t, deployer.DeployGoApp(t.Context(), false))
	at, err := c.store.GetFreshStamp(time.Second)
	require.NoError(t, err)
	delayed := catalog.DeployOptions{StartTime: at.Timestamp - uint64(time.Minute.Microseconds())}

	var deployErr error
	upgrader := c.startHookedNode(next, func(activationNumber int) {
		if activationNumber == 2 { // the first has published the target
			_, deployErr = deployer.Deploy(t.Context(), []byte("plain"), delayed)
		}
	})
	require.NoError(t, upgrader.DeployGoApp(t.Context(), true))
	require.ErrorContains(t, deployErr, "a later deploy replaced this one")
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
				estimate, err := catalog.EstimateStartTime(startTime, kv.Timestamp(startTime.UnixMicro())-1, func() (kv.Timestamp, error) {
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

// The first timestamps after an outage are from the ceiling that the oracle had before it.
func TestStartTimeDuringAnOutageFollowsTheKnownTimestamp(t *testing.T) {
	const startDelay, outageDuration = 5 * time.Second, 20 * time.Second
	for name, test := range map[string]struct {
		getOffset                      func(elapsed time.Duration) time.Duration // of a timestamp from the start of the outage
		minStartOffset, maxStartOffset time.Duration
	}{
		"timestamps catch up": {func(elapsed time.Duration) time.Duration {
			if elapsed < outageDuration+100*time.Millisecond {
				return time.Millisecond
			}
			return elapsed
		}, startDelay, startDelay + time.Second},
		"timestamps omit the outage": {func(elapsed time.Duration) time.Duration { return elapsed - outageDuration + time.Millisecond }, time.Millisecond, time.Millisecond},
		"timestamps stand still":     {func(time.Duration) time.Duration { return time.Millisecond }, time.Millisecond, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				outageTime := time.Now()
				time.Sleep(startDelay)
				estimate, err := catalog.EstimateStartTime(time.Now(), kv.Timestamp(outageTime.UnixMicro()), func() (kv.Timestamp, error) {
					time.Sleep(time.Until(outageTime.Add(outageDuration)))
					return kv.Timestamp(outageTime.Add(test.getOffset(time.Since(outageTime))).UnixMicro()), nil
				})
				require.NoError(t, err)
				require.WithinRange(t, time.UnixMicro(int64(estimate)), outageTime.Add(test.minStartOffset), outageTime.Add(test.maxStartOffset))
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
