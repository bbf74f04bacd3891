package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// runWithVirtualClock is newCluster for a test that sleeps. The test must run no function, since runs pool their timers across tests.
func runWithVirtualClock(t *testing.T, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(&cluster{T: t, store: newAuditedStore(t, host.NewSystem())}) })
}

// startServer does what a server does when it starts.
func (c *cluster) startServer(app *readset.App) *catalogtest.Node {
	node := c.startGoNode(app)
	require.NoError(c, node.InitializeCluster(c.Context()))
	return node
}

func (c *cluster) deployGoVersion(node *catalogtest.Node, version string) error {
	_, err := node.DeployGoVersion(c.Context(), version, catalog.DeployOptions{})
	return err
}

func TestOnlyADeployChangesTheGoVersion(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithVirtualClock(t, func(c *cluster) {
				random, active := rand.New(rand.NewPCG(seed, 0)), "0"
				servers := map[string]*catalogtest.Node{active: c.startServer(newItemApp[item](active, "id"))}
				deployer := c.startNode()
				for range 30 {
					version := fmt.Sprint(random.IntN(4))
					switch isDeploy, server := random.IntN(2) == 0, servers[version]; {
					case isDeploy && (server != nil || version == active):
						require.NoError(c, c.deployGoVersion(deployer, version))
						active = version
					case isDeploy:
						require.ErrorContains(c, c.deployGoVersion(deployer, version), "nothing was deployed: no server")
					case server == nil:
						servers[version] = c.startServer(newItemApp[item](version, "id"))
					default:
						server.Close()
						delete(servers, version)
					}
					time.Sleep(time.Duration(random.IntN(3)) * 3 * time.Second)
					for version, server := range servers {
						_, _, err := server.Find("items:version")
						require.Equal(c, version == active, err == nil, "version %s: %v", version, err)
						require.Equal(c, version == active, server.CheckReady() == nil)
					}
				}
			})
		})
	}
}

func TestServerWithoutTheCodeDeploysAWaitingVersion(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		old := c.startServer(bundles["plain"])
		row := []value.Value{value.NewNumber(1), value.NewNumber(0.5)}
		c.store.Write(kv.Pair{Key: row[0].AppendKey(schema.GetIndexPrefix(1)), Value: value.AppendRow(nil, row)})
		indexed, integer := c.startServer(bundles["indexed"]), c.startServer(bundles["integer"])
		require.ErrorContains(c, indexed.CheckReady(), "run: readset deploy --go-version indexed+")
		require.ErrorContains(c, c.deployGoVersion(old, "index"), `The waiting versions are ["indexed+`)
		require.ErrorContains(c, c.deployGoVersion(old, ""), `no server is waiting with Go version ""`)
		require.ErrorContains(c, c.deployGoVersion(old, "integer"), "--allow-breaking")
		_, err := old.DeployGoVersion(c.Context(), "integer", catalog.DeployOptions{AllowsBreakingChanges: true})
		require.ErrorContains(c, err, "the row with primary key [1]")
		planned, err := old.DeployGoVersion(c.Context(), "indexed", catalog.DeployOptions{IsDryRun: true})
		require.NoError(c, err)
		require.Equal(c, "[+ function items:compare + index items.sorted]", fmt.Sprint(planned.Changes))
		require.NoError(c, old.CheckReady())

		require.NoError(c, c.deployGoVersion(old, "indexed"))
		require.NoError(c, indexed.CheckReady())
		require.Equal(c, 2, c.countKeys(kv.TablePrefix), "the row and its index entry")
		require.Error(c, old.CheckReady())
		require.Error(c, integer.CheckReady())
		require.ErrorContains(c, c.deployGoVersion(old, "plain"), "--allow-breaking", "a rollback is an ordinary deploy")
	})
}

// The servers of the previous release read the record during a rolling upgrade.
func TestPendingUpgradeWithoutAChangedTableHasNoQueue(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		c.startServer(bundles["plain"])
		waiting := c.startServer(bundles["plain2"])
		time.Sleep(time.Second)
		waiting.Close()
		ctx, cancel := context.WithCancel(c.Context())
		_, err := c.startHookedNode(nil, func(int) { cancel() }).DeployGoVersion(ctx, "plain2", catalog.DeployOptions{})
		require.ErrorIs(c, err, context.Canceled)
		require.Contains(c, c.readRecord().Target, "go")
		require.NotContains(c, c.readRecord().Target, "goCheck")
	})
}

func TestNameOfSeveralGoVersionsIsRefused(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		old, indexed := c.startServer(newItemApp[item]("1", "id")), c.startServer(newItemApp[item]("1", "id", "rate"))
		time.Sleep(time.Second)
		require.ErrorContains(c, c.deployGoVersion(old, "1"), "pass one of them in full")
		version, err := indexed.GoApp.GetFullVersion()
		require.NoError(c, err)
		require.NoError(c, c.deployGoVersion(old, version))
		require.NoError(c, indexed.CheckReady())
		require.ErrorContains(c, c.deployGoVersion(old, "1"), "pass one of them in full", "a repeated command must not roll back")
	})
}

func TestGoServerDoesNotDisturbPlainServers(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		plain, app := c.startNode(), readset.NewApp()
		app.Version = "1"
		require.NoError(c, c.deploy(plain, "plain"))
		readset.Query(app, "go:ping", func(*readset.QueryContext, struct{}) (bool, error) { return true, nil })
		joined := c.startServer(app)
		for _, isDeployed := range []bool{false, true} {
			time.Sleep(time.Minute)
			require.Equal(c, isDeployed, joined.CheckReady() == nil)
			require.NoError(c, plain.CheckReady())
			_, _, err := plain.Find("items:version")
			require.NoError(c, err)
			require.NoError(c, c.deployGoVersion(plain, "1"))
		}
	})
}

func TestServerThatCannotServeDoesNotWait(t *testing.T) {
	for expected, config := range map[string]catalog.Config{
		"no keys": {CheckServing: func() error { return errors.New("no keys") }},
		"would stop the recurring jobs and the TypeScript functions: another libc": {EngineErr: errors.New("another libc")},
	} {
		t.Run(expected, func(t *testing.T) {
			runWithVirtualClock(t, func(c *cluster) {
				plain := c.startNode()
				require.NoError(c, c.deploy(plain, "empty"))
				config.Store, config.GoApp, config.LoadBundle = c.store, c.buildApp(&readset.App{Version: "1"}), loadBundle
				node := catalogtest.Start(c, config)
				require.ErrorContains(c, c.deployGoVersion(plain, "1"), "no server is waiting")
				require.ErrorContains(c, c.deployGoVersion(node, "1"), expected)
				require.ErrorContains(c, node.CheckReady(), expected)
			})
		})
	}
}

func TestUpgradeWhoseServersDiedIsAbandoned(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		old, killed := c.startServer(bundles["plain"]), c.startServer(bundles["plain2"])
		time.Sleep(time.Second)
		killed.Close()
		require.ErrorContains(c, c.deployGoVersion(old, "plain2"), "is left to continue the deploy")
		restarted := c.startServer(bundles["plain2"])
		time.Sleep(time.Minute)
		require.Error(c, restarted.CheckReady())
		require.NoError(c, old.CheckReady())
	})
}

func TestDelayedServerOfAnEmptyClusterReplacesNoVersion(t *testing.T) {
	c := newCluster(t)
	var other *catalogtest.Node
	delayed := c.startHookedNode(c.buildApp(bundles["plain"]), func(int) { other = c.startServer(bundles["plain2"]) })
	require.NoError(t, delayed.InitializeCluster(t.Context()))
	require.Equal(t, `"plain2"`, other.MustCall(t, "items:version", ""))
}

func TestExpiredAnnouncementsAreDeleted(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		plain := c.startNode()
		require.NoError(c, c.deploy(plain, "plain"))
		time.Sleep(time.Minute)
		expectedCount := c.countKeys(kv.CatalogPrefix)
		waiting := c.startServer(&readset.App{Version: "1"})
		time.Sleep(time.Minute)
		require.Equal(c, expectedCount+2, c.countKeys(kv.CatalogPrefix))
		waiting.Close()
		time.Sleep(time.Minute)
		require.NoError(c, c.deploy(plain, "plain2"))
		time.Sleep(time.Minute)
		require.Equal(c, expectedCount, c.countKeys(kv.CatalogPrefix))
	})
}

// An old server ends the enforcement after takeoverDelay, so a new server that waited as long for the previous owner would never finish.
func TestLastCheckOfAnUpgradeDoesNotWaitForItsPreviousOwner(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		c.mustDeployApp(newItemApp[typedItem[status]]("1", "id"), false)
		next := newItemApp[typedItem[status]]("2", "id")
		c.interruptUpgrade(next, 2)
		startTime := time.Now()
		c.mustDeployApp(next, false)
		require.Less(c, time.Since(startTime), time.Second)
	})
}
