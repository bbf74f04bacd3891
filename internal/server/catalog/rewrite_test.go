package catalog_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// deployWithHook calls hook once, after the first batch of rows. No other task advances the deploy.
func (c *offerCluster) deployWithHook(bundle string, hook func()) error {
	c.Close()
	hasCalled := false
	_, err := c.Deploy(c.Context(), []byte(bundle), catalog.DeployOptions{Report: func(catalog.Progress) {
		if !hasCalled {
			hasCalled = true
			hook()
		}
	}})
	require.True(c, hasCalled)
	return err
}

// putSeat writes one row, whose code is its id.
func (c *offerCluster) putSeat(id, seat int, age time.Duration) error {
	sentAt := c.clock.WallClock().Add(-age).UnixMilli()
	_, err := c.Call("offers:put", fmt.Sprintf(`{"Rows":[{"id":%d,"code":%[1]d,"seat":%d,"tags":["a"],"sentAt":%d}]}`, id, seat, sentAt))
	return err
}

func (c *offerCluster) getOffersTable() *schema.Table {
	current, err := catalog.ReadSchema(c.store)
	require.NoError(c, err)
	return current.Tables[0]
}

func TestLongerLifetimeKeepsRowsThatExpireDuringItsRewrite(t *testing.T) {
	c := startOfferCluster(t, "1h")
	c.mustPutOffers(0, 1200, 50*time.Minute)
	require.NoError(t, c.deployWithHook("3h", func() {
		c.advanceClock(20 * time.Minute)
		c.restartNode()
		_, err := c.Call("offers:insertUnchecked", `{"id":1102,"code":5002,"tags":["a"],"sentAt":null}`)
		require.ErrorContains(t, err, "already has a row with this primary key")
		_, err = c.Call("offers:insertUnchecked", `{"id":5000,"code":1100,"tags":["a"],"sentAt":null}`)
		require.ErrorContains(t, err, "duplicate in unique index")
		c.MustCall(t, "offers:remove", `{"ID":1101}`)
		_, err = c.putOffers(1103, 5003, 1, 0)
		require.NoError(t, err)
		c.requireCount(1200 - 1)
	}))
	c.requireCount(1200 - 1)
	require.False(t, c.getOffersTable().HasStaleExpiries, "no second rewrite follows")
	c.advanceClock(2 * time.Hour)
	c.requireCount(1)
}

// restartNode replaces the node by one with an empty cache, which advances no deploy by itself.
func (c *offerCluster) restartNode() {
	c.Node = catalogtest.Start(c.T, catalog.Config{Store: c.store, LoadBundle: loadOfferApp})
	c.Close()
}

func TestLongerLifetimeAppliesBeforeItsRewrite(t *testing.T) {
	for name, isCached := range map[string]bool{"cached rows": true, "uncached rows": false} {
		t.Run(name, func(t *testing.T) {
			c := startOfferCluster(t, "1h")
			c.mustPutOffers(0, 1200, 20*time.Minute)
			c.mustPutOffers(2000, 10, 50*time.Minute)
			c.mustPutOffers(3000, 5, 0)
			c.advanceClock(20 * time.Minute) // the rows from 2000 on expire under the old lifetime
			c.requireCount(1205)
			requireCountAfter := func(duration time.Duration, expected int) {
				c.advanceClock(duration)
				if !isCached {
					c.restartNode()
				}
				c.requireCount(expected)
			}
			require.NoError(t, c.deployWithHook("3h", func() {
				requireCountAfter(time.Hour, 1205)
				requireCountAfter(90*time.Minute, 5)
				_, err := c.putOffers(1100, 5000, 1, 0)
				require.NoError(t, err)
				requireCountAfter(0, 6) // the entries of the expired row 1100 stay absent
				_, err = c.putOffers(5001, 1100, 1, 0)
				require.NoError(t, err)
			}))
			c.requireCount(7)
		})
	}
}

func TestReadAheadFromAnotherKeyHidesNoRowThatAwaitsALongerLifetime(t *testing.T) {
	c := startOfferCluster(t, "1h")
	c.mustPutOffers(0, 1100, 50*time.Minute)
	c.mustPutOffers(1100, 100, 0)
	require.NoError(t, c.deployWithHook("3h", func() {
		c.advanceClock(150 * time.Minute)                                                // only the last rows are live, so no other row ends a read-ahead
		for _, prefix := range [][]byte{{kv.CatalogPrefix, 0xff}, {kv.TablePrefix, 0}} { // both precede the table
			c.restartNode()
			c.WaitForFeed(t)
			at := c.store.GetNewestStamp()
			require.NoError(t, c.Cache.View(at, catalogtest.Timeout, func(snapshot function.Snapshot) error {
				for index := range 20 {
					_, _ = snapshot.Get(append(prefix, byte(index))) // View returns the error
				}
				return nil
			}))
			c.requireCount(100)
		}
	}))
}

// retainingStore records the timestamp that each catalog version retains.
type retainingStore struct {
	kv.Store
	retainedTimestamps *sync.Map
}

func (s retainingStore) ActivateCatalog(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	s.retainedTimestamps.Store(version, retainedTimestamp)
	return s.Store.ActivateCatalog(expectedVersion, version, retainedTimestamp, timeout)
}

func (s retainingStore) ActivateCatalogExactly(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	s.retainedTimestamps.Store(version, retainedTimestamp)
	return s.Store.ActivateCatalogExactly(expectedVersion, version, retainedTimestamp, timeout)
}

func (s retainingStore) getRetainedTimestamp() any {
	timestamp, _ := s.retainedTimestamps.Load(s.GetNewestStamp().CatalogVersion)
	return timestamp
}

func TestStorageKeepsExpiredRowsUntilTheirRewriteEnds(t *testing.T) {
	c := startOfferCluster(t, "1h")
	c.mustPutOffers(0, 600, 0)
	c.Close()
	store := retainingStore{c.store, &sync.Map{}}
	c.Node = catalogtest.Start(t, catalog.Config{Store: store, LoadBundle: loadOfferApp})
	require.NoError(t, c.deployWithHook("3h", func() {
		require.NotZero(t, c.getOffersTable().ExtensionTime)
		require.Equal(t, c.getOffersTable().ExtensionTime, store.getRetainedTimestamp())
	}))
	require.Equal(t, kv.Timestamp(0), store.getRetainedTimestamp())
}

// extensionHookStore calls beforeExtension ahead of each activation that retains a timestamp.
type extensionHookStore struct {
	kv.Store
	beforeExtension func()
}

func (s extensionHookStore) ActivateCatalog(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	if retainedTimestamp != 0 {
		s.beforeExtension()
	}
	return s.Store.ActivateCatalog(expectedVersion, version, retainedTimestamp, timeout)
}

func (s extensionHookStore) ActivateCatalogExactly(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	s.beforeExtension()
	return s.Store.ActivateCatalogExactly(expectedVersion, version, retainedTimestamp, timeout)
}

func TestLongerLifetimeRevivesNoRowThatExpiredBeforeItsActivation(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newOfferCluster(t, "1h")
			c.mustPutOffers(0, 1, 0)
			c.Close()
			beforeExtension := sync.OnceFunc(func() {
				c.mustPutOffers(1, 2, time.Hour-delay/2)
				time.Sleep(delay)
				_, err := c.putOffers(3, 1, 1, 0) // takes the code of row 1
				require.NoError(t, err)
				c.MustCall(t, "offers:remove", `{"ID":2}`)
				c.requireCount(2)
			})
			c.Node = catalogtest.Start(t, catalog.Config{Store: extensionHookStore{c.store, beforeExtension}, LoadBundle: loadOfferApp})
			require.NoError(t, c.deploy("3h", false))
			c.requireCount(2)
			c.advanceClock(2 * time.Hour)
			c.requireCount(2)
		})
	}
}

func TestActivationOfALongerLifetimeIsListedAboveItsExtensionTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newOfferCluster(t, "1h")
		c.mustPutOffers(0, 600, 0)
		from := c.store.GetNewestStamp()
		require.NoError(t, c.deployWithHook("3h", func() {
			activations, err := catalog.ListActivations(c.store, from, c.store.GetNewestStamp())
			require.NoError(t, err)
			require.Equal(t, c.getOffersTable().ExtensionTime+1, activations[len(activations)-1].Timestamp)
		}))
	})
}

func TestRefusedLongerLifetimeNeverTakesEffect(t *testing.T) {
	c := startOfferCluster(t, "1h")
	c.mustPutOffers(0, 1200, 0)
	require.NoError(t, c.putSeat(5000, 7, 0))
	require.NoError(t, c.putSeat(5001, 7, 0))
	err := c.deployWithHook("9h seat", func() { require.NoError(t, c.putSeat(-1, 1, 0)) })
	require.ErrorContains(t, err, "duplicate in unique index")
	c.advanceClock(time.Hour)
	c.requireCount(0)
}

func TestBackfillSeesTheRowsThatAnEarlierRewriteExtends(t *testing.T) {
	c := startOfferCluster(t, "1h")
	c.mustPutOffers(0, 1200, 50*time.Minute)
	require.NoError(t, c.deployWithHook("3h", func() {
		c.advanceClock(20 * time.Minute)
		require.NoError(t, c.deploy("3h id", false))
	}))
	c.requireCount(1200)
}

func TestUniqueBackfillFindsADuplicateThatIsAboutToExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newOfferCluster(t, "1h")
		c.mustPutOffers(0, 600, 0)
		require.NoError(t, c.putSeat(5000, 7, 0))
		err := c.deployWithHook("1h seat", func() { require.NoError(t, c.putSeat(5001, 7, time.Hour-1900*time.Millisecond)) })
		require.ErrorContains(t, err, "duplicate in unique index")
	})
}

func TestIndexesMatchRowsThatLiveForSecondsThroughDeploys(t *testing.T) {
	const rowCount = 12
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			c, random := newOfferCluster(t, "2s"), rand.New(rand.NewPCG(seed, 0))
			c.Close()
			writeRows := func(catalog.Progress) {
				for range random.IntN(rowCount) {
					time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
					id, age := random.IntN(rowCount), time.Duration(random.IntN(4000)-2000)*time.Millisecond
					if random.IntN(5) == 0 {
						c.MustCall(t, "offers:remove", fmt.Sprintf(`{"ID":%d}`, id))
					} else if err := c.putSeat(id, random.IntN(8*rowCount), age); err != nil {
						require.ErrorContains(t, err, "duplicate in unique index", "seed %d", seed)
					}
				}
			}
			for range 8 {
				writeRows(catalog.Progress{})
				bundle := fmt.Sprintf("%ds%s", 1+random.IntN(3), strings.Repeat(" seat", random.IntN(2)))
				if _, err := c.Deploy(t.Context(), []byte(bundle), catalog.DeployOptions{AllowsBreakingChanges: true, Report: writeRows}); err != nil {
					require.ErrorContains(t, err, "duplicate in unique index", "seed %d", seed)
				}
				catalogtest.AuditIndexes(t, c.store)
			}
		})
	}
}

func TestUpgradeRepairsUniqueIndexesAndReportsTheirDuplicates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newOfferClusterAtVersion(t, "1h seat", clusterversion.LifetimeExtensions-1)
		offers := c.getOffersTable()
		// removeSeatEntry leaves the index as a backfill of an earlier release could.
		removeSeatEntry := func(seat int) {
			fields := make([]value.Value, len(offers.Columns))
			fields[offers.FindColumn("seat").ID] = value.NewNumber(float64(seat))
			for index, key := range offers.ListExclusiveKeys(fields) {
				if index.Name == "added" {
					c.store.Write(kv.Pair{Key: key})
				}
			}
		}
		require.NoError(t, c.putSeat(1, 10, 0))
		require.NoError(t, c.putSeat(2, 20, 0))
		removeSeatEntry(10)
		removeSeatEntry(20)
		c.MustCall(t, "offers:insertUnchecked", `{"id":3,"code":3,"seat":20,"tags":["a"],"sentAt":null}`)

		c.store.SetClusterVersion(clusterversion.Latest)
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, c.putSeat(4, 10, 0), "duplicate in unique index", "row 1 has its entry again")
		deployment, err := c.Deploy(t.Context(), []byte("1h seat"), catalog.DeployOptions{})
		require.NoError(t, err)
		require.Len(t, deployment.Warnings, 1)
		require.Contains(t, deployment.Warnings[0], `"seat" (its primary key is [3]), so the index lacks the row with primary key [2]`)

		c.MustCall(t, "offers:remove", `{"ID":3}`)
		for _, bundle := range []string{"1h", "1h seat"} {
			deployment, err = c.Deploy(t.Context(), []byte(bundle), catalog.DeployOptions{AllowsBreakingChanges: true})
			require.NoError(t, err)
			require.Empty(t, deployment.Warnings)
		}
	})
}

func TestLongerLifetimeOfAnEarlierReleaseIsAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newOfferClusterAtVersion(t, "1h", clusterversion.LifetimeExtensions-1)
		c.mustPutOffers(0, 10, 0)
		require.ErrorContains(t, c.deploy("3h", false), "a longer lifetime of table offers needs cluster version")
		c.store.SetClusterVersion(clusterversion.Latest)
		time.Sleep(10 * time.Second)
		c.Close()
		records := &cluster{T: t, store: c.store}
		c.Node = catalogtest.Start(t, catalog.Config{LoadBundle: loadOfferApp, Store: hookedStore{c.store, func() {
			records.removeRecordFields(`,"defersExtensions":true`)
		}}})
		require.ErrorContains(t, c.deploy("3h id", false), "a server of an earlier release began this deploy")
	})
}

func TestSecondExtensionDuringARewriteIsRefused(t *testing.T) {
	c := startOfferCluster(t, "1h")
	c.mustPutOffers(0, 1200, 0)
	require.NoError(t, c.deployWithHook("2h", func() {
		require.ErrorContains(t, c.deploy("3h", false), "still getting the longer lifetime")
		extensionTime, err := catalog.ReadExtensionTime(c.store, c.store.GetNewestStamp())
		require.NoError(t, err)
		require.NotZero(t, extensionTime)
	}))
	require.NoError(t, c.deploy("3h", false))
}
