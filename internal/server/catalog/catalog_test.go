package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
)

type item struct {
	ID   int     `json:"id"`
	Rate float64 `json:"rate"`
	Note string  `json:"note,omitempty"`
}

type integerItem struct {
	ID   int    `json:"id"`
	Rate int    `json:"rate"`
	Note string `json:"note,omitempty"`
}

type itemWithoutNote struct {
	ID   int     `json:"id"`
	Rate float64 `json:"rate"`
}

type itemKey struct {
	ID int `json:"id"`
}

// newItemApp returns an app with the table "items", and an index if indexFields are given.
func newItemApp[Row any](version, keyField string, indexFields ...string) *readset.App {
	app := readset.NewApp()
	app.Version = version
	items := readset.NewTable[Row](app, "items", keyField)
	readset.Query(app, "items:version", func(*readset.QueryContext, struct{}) (string, error) { return version, nil })
	readset.Mutation(app, "items:put", func(ctx *readset.MutationContext, arguments struct{ Rows []Row }) (any, error) {
		for _, row := range arguments.Rows {
			if err := items.Put(ctx, &row); err != nil {
				return nil, err
			}
		}
		return true, nil
	})
	readset.Mutation(app, "items:delete", func(ctx *readset.MutationContext, key itemKey) (bool, error) {
		return true, items.Delete(ctx, key.ID)
	})
	if len(indexFields) > 0 {
		index := items.NewIndex("sorted", indexFields...)
		readset.Query(app, "items:compare", func(ctx *readset.QueryContext, _ struct{}) (string, error) {
			stored, storedErr := items.Query(ctx).Collect()
			indexed, indexedErr := index.Query(ctx).Collect()
			return fmt.Sprint(len(indexed) - len(stored)), errors.Join(storedErr, indexedErr)
		})
	}
	return app
}

// bundles stands in for TypeScript: a bundle is a name, and any padding after a space.
var bundles = map[string]*readset.App{
	"plain":       newItemApp[item]("plain", "id"),
	"plain2":      newItemApp[item]("plain2", "id"),
	"indexed":     newItemApp[item]("indexed", "id", "rate"),
	"indexed2":    newItemApp[item]("indexed2", "id", "rate"),
	"integer":     newItemApp[integerItem]("integer", "id", "rate"),
	"withoutNote": newItemApp[itemWithoutNote]("withoutNote", "id"),
	"rekeyed":     newItemApp[item]("rekeyed", "rate"),
	"empty":       {Version: "empty"},
	"text":        newItemApp[typedItem[string]]("text", "id"),
}

func loadBundle(bundle []byte) (catalog.Code, error) {
	name, _, _ := strings.Cut(string(bundle), " ")
	if bundles[name] == nil {
		return nil, errors.New("syntax error")
	}
	return bundles[name].Build()
}

type cluster struct {
	*testing.T
	store *kvtest.Store
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	return &cluster{T: t, store: newAuditedStore(t, host.NewSystem())}
}

// newUnauditedCluster is newCluster for a test that writes keys which no server would.
func newUnauditedCluster(t *testing.T) *cluster {
	t.Parallel()
	return &cluster{T: t, store: kvtest.NewStore(host.NewSystem())}
}

// newAuditedStore returns a store whose indexes are compared with its rows when the test ends.
func newAuditedStore(t *testing.T, h host.Host) *kvtest.Store {
	store := kvtest.NewStore(h)
	t.Cleanup(func() { catalogtest.AuditIndexes(t, store) })
	return store
}

func (c *cluster) startNode() *catalogtest.Node {
	return catalogtest.Start(c, catalog.Config{Store: c.store, LoadBundle: loadBundle})
}

func (c *cluster) startGoNode(app *readset.App) *catalogtest.Node {
	goApp, err := app.Build()
	require.NoError(c, err)
	return catalogtest.Start(c, catalog.Config{Store: c.store, GoApp: goApp, LoadBundle: loadBundle})
}

// startLoadedNode deploys "plain" and writes rowCount items.
func (c *cluster) startLoadedNode(rowCount int) *catalogtest.Node {
	node := c.startNode()
	require.NoError(c, c.deploy(node, "plain"))
	rows := make([]string, rowCount)
	for id := range rows {
		rows[id] = fmt.Sprintf(`{"id":%d,"rate":%d}`, id, id%100)
	}
	node.MustCall(c, "items:put", `{"Rows":[`+strings.Join(rows, ",")+`]}`)
	return node
}

func (c *cluster) deploy(node *catalogtest.Node, bundle string) error {
	_, err := node.Deploy(c.Context(), []byte(bundle), catalog.DeployOptions{AllowsBreakingChanges: true})
	return err
}

func (c *cluster) countKeys(prefix ...byte) (count int) {
	at, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(c, err)
	for span := (kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}); span.Start != nil; {
		results, err := c.store.Read(at, []kv.ReadRange{{Span: span}}, catalogtest.Timeout)
		require.NoError(c, err)
		count, span.Start = count+len(results[0].Pairs), results[0].ResumeKey
	}
	return count
}

func (c *cluster) waitUntil(condition func() bool) {
	require.Eventually(c, condition, catalogtest.Timeout, 10*time.Millisecond)
}

func TestDeployReachesOtherServersAndOldVersionsAreDeleted(t *testing.T) {
	c := newCluster(t)
	first, second := c.startNode(), c.startNode()
	_, err := second.Call("items:version", "")
	require.ErrorContains(t, err, "does not exist")
	for _, name := range []string{"plain", "plain2"} {
		bundle := []byte(name + strings.Repeat(" ", 2<<20))
		deployment, err := first.Deploy(t.Context(), bundle, catalog.DeployOptions{})
		require.NoError(t, err)
		require.False(t, deployment.IsUnchanged)
		require.Equal(t, `"`+name+`"`, second.MustCall(t, "items:version", ""))
		deployment, err = second.Deploy(t.Context(), bundle, catalog.DeployOptions{})
		require.NoError(t, err)
		require.True(t, deployment.IsUnchanged)
	}
	require.ErrorContains(t, c.deploy(first, "broken"), "syntax error")
	c.waitUntil(func() bool { return c.countKeys(kv.CatalogPrefix) == 4 }) // a record and three chunks
	require.Equal(t, `"plain2"`, c.startNode().MustCall(t, "items:version", ""))
}

func TestIndexIsBackfilledUnderWritersAndDeletedWhenDropped(t *testing.T) {
	const rowCount = 9000
	c := newCluster(t)
	deployer, writer := c.startLoadedNode(rowCount), c.startNode()
	deployer.Close() // without maintenance, Deploy does the backfill, and so reports every step
	writer.Close()
	var (
		writers sync.WaitGroup
		isDone  atomic.Bool
	)
	for seed := range uint64(4) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); !isDone.Load(); time.Sleep(time.Millisecond) {
				id := random.IntN(rowCount + 100)
				name, arguments := "items:put", fmt.Sprintf(`{"Rows":[{"id":%d,"rate":%d}]}`, id, random.IntN(100))
				if random.IntN(3) == 0 {
					name, arguments = "items:delete", fmt.Sprintf(`{"id":%d}`, id)
				}
				_, err := writer.Call(name, arguments)
				assert.NoError(t, err)
			}
		})
	}
	var rowCounts []int64
	_, err := deployer.Deploy(t.Context(), []byte("indexed"), catalog.DeployOptions{Report: func(progress catalog.Progress) {
		rowCounts = append(rowCounts, progress.RowCount)
	}})
	isDone.Store(true)
	writers.Wait()
	require.NoError(t, err)
	require.True(t, slices.IsSorted(rowCounts) && len(rowCounts) > 1, "%v", rowCounts)
	require.Equal(t, `"0"`, writer.MustCall(t, "items:compare", ""))

	remainingCount := c.countKeys(kv.TablePrefix) / 2
	require.NoError(t, c.deploy(c.startNode(), "plain"))
	c.waitUntil(func() bool { return c.countKeys(kv.TablePrefix) == remainingCount })
}

// Virtual time stands still while the deployer works, so the maintenance of the survivor cannot begin the backfill first.
func TestAnotherServerFinishesTheBackfill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, store: newAuditedStore(t, host.NewSystem())}
		deployer, survivor := c.startLoadedNode(9000), c.startNode()
		deployer.Close()
		synctest.Wait() // for the first round of maintenance, which has no delay
		ctx, kill := context.WithCancel(t.Context())
		_, err := deployer.Deploy(ctx, []byte("indexed"), catalog.DeployOptions{Report: func(catalog.Progress) { kill() }})
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, `"plain"`, survivor.MustCall(t, "items:version", ""))
		require.NotZero(t, c.countKeys(secondIndexSpan.Start...), "the deployer has indexed its first batch")
		c.waitUntil(func() bool { return survivor.MustCall(t, "items:version", "") == `"indexed"` })
		require.Equal(t, `"0"`, survivor.MustCall(t, "items:compare", ""))
	})
}

func TestViolatedSchemaIsRefusedWithAnExampleRow(t *testing.T) {
	c := newCluster(t)
	node := c.startLoadedNode(3000)
	node.MustCall(t, "items:put", `{"Rows":[{"id":2500,"rate":1.5,"note":"x"}]}`)
	const example = `; the row with primary key [2500] is {"id":2500,"rate":1.5,"note":"x"}`
	for bundle, expected := range map[string]string{
		"integer":     `got another number` + example,
		"withoutNote": `field "note": no such field is declared` + example,
		"rekeyed":     `must have no rows; the row with primary key [0]`,
		"empty":       `must have no rows; the row with primary key [0]`,
	} {
		require.ErrorContains(t, c.deploy(node, bundle), expected)
		require.Equal(t, `"plain"`, node.MustCall(t, "items:version", ""))
	}
	c.waitUntil(func() bool { return c.countKeys(kv.TablePrefix) == 3000 }) // without the partial index

	node.MustCall(t, "items:delete", `{"id":2500}`)
	require.NoError(t, c.deploy(node, "withoutNote"))
	require.NoError(t, c.deploy(node, "integer"))
	require.Equal(t, `"0"`, node.MustCall(t, "items:compare", ""))
}

func TestWriteBehindTheScanRefusesTheSchema(t *testing.T) {
	c := newCluster(t)
	node := c.startLoadedNode(5000)
	node.Close() // only Deploy advances the change
	_, err := node.Deploy(t.Context(), []byte("integer"), catalog.DeployOptions{AllowsBreakingChanges: true, Report: func(catalog.Progress) {
		node.MustCall(t, "items:put", `{"Rows":[{"id":7,"rate":0.5}]}`)
	}})
	require.ErrorContains(t, err, `a running mutation wrote a row that violates it: table "items": field "rate"`)
}

// hookedStore calls beforeActivation ahead of each change of the catalog version.
type hookedStore struct {
	kv.Store
	beforeActivation func()
}

func (s hookedStore) ActivateCatalog(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	s.beforeActivation()
	return s.Store.ActivateCatalog(expectedVersion, version, retainedTimestamp, timeout)
}

func TestViolatingWriteAndSchemaNeverBothSucceed(t *testing.T) {
	for activationIndex := range 3 {
		t.Run(fmt.Sprint("before activation ", activationIndex), func(t *testing.T) {
			c := newCluster(t)
			writer := c.startLoadedNode(10)
			writer.Close()
			var writeErr error
			activationCount := 0
			deployer := catalogtest.Start(t, catalog.Config{LoadBundle: loadBundle, Store: hookedStore{c.store, func() {
				if activationCount++; activationCount == activationIndex+1 {
					_, writeErr = writer.Call("items:put", `{"Rows":[{"id":1,"rate":0.5}]}`)
				}
			}}})
			deployer.Close()
			deployErr := c.deploy(deployer, "integer")
			require.Equal(t, activationIndex == 2, writeErr != nil, "%v", writeErr)
			require.Equal(t, activationIndex == 2, deployErr == nil, "%v", deployErr)
		})
	}
}

func TestGoUpgradeAndRollback(t *testing.T) {
	c := newCluster(t)
	startGoNode := func(name string) *catalogtest.Node { return c.startGoNode(bundles[name]) }
	old := startGoNode("plain")
	require.Error(t, old.CheckReady())
	require.NoError(t, old.DeployGoApp(t.Context(), false))
	old.MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":1}]}`)

	var starts sync.WaitGroup
	for range 5 {
		node := startGoNode("indexed")
		starts.Go(func() {
			assert.NoError(t, node.DeployGoApp(t.Context(), false))
			assert.NoError(t, node.CheckReady())
		})
	}
	starts.Wait()
	_, err := old.Call("items:version", "")
	failure, _ := errors.AsType[*function.Error](err)
	require.Equal(t, errorcode.Unavailable, failure.Code)
	require.Error(t, old.CheckReady())
	require.ErrorContains(t, c.deploy(old, "indexed"), "defined both in Go and in TypeScript")

	restarted := startGoNode("plain")
	require.ErrorContains(t, restarted.DeployGoApp(t.Context(), false), "--allow-breaking")
	require.NoError(t, restarted.DeployGoApp(t.Context(), true))
	require.Equal(t, `"plain"`, old.MustCall(t, "items:version", ""))
}

func TestNewerRecordFormatIsRefused(t *testing.T) {
	c := newUnauditedCluster(t)
	c.store.Write(kv.Pair{Key: []byte{kv.CatalogPrefix, 'v', 0, 0, 0, 0, 0, 0, 0, 1}, Value: []byte(`{"formatVersion":99,"active":[]}`)})
	require.NoError(t, c.store.ActivateCatalog(0, 1, 0, catalogtest.Timeout))
	_, err := c.startNode().Call("items:version", "")
	require.ErrorContains(t, err, "format version 99")
}

// lostSpanStore counts the reads that would wait for span until a timeout of several seconds.
type lostSpanStore struct {
	kv.Store
	span          kv.Span
	longReadCount atomic.Int32
}

func (s *lostSpanStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if timeout > time.Second && s.span.Contains(ranges[0].Span.Start) {
		s.longReadCount.Add(1)
	}
	return s.Store.Read(at, ranges, timeout)
}

func TestDroppedIndexInALostRegionDelaysNoDeployAndNoOtherDeletion(t *testing.T) {
	c := newCluster(t)
	app := &readset.App{Version: "two indexes"}
	items := readset.NewTable[item](app, "items", "id")
	items.NewIndex("lost", "rate")
	items.NewIndex("available", "rate", "id")
	c.mustDeployApp(app, false).Close()
	current, err := catalog.ReadSchema(c.store)
	require.NoError(t, err)
	indexes := current.Tables[0].Indexes
	for _, index := range indexes {
		c.store.Write(kv.Pair{Key: append(slices.Clip(index.Prefix), 1), Value: []byte{1}})
	}
	store := &lostSpanStore{Store: c.store, span: indexes[0].GetSpan()}
	node := catalogtest.Start(t, catalog.Config{Store: store, LoadBundle: loadBundle})
	resume := c.store.StallSpan(store.span)
	_, err = c.store.GetFreshStamp(catalogtest.Timeout) // advances the frontier of the other keys, which IsHeld requires
	require.NoError(t, err)
	c.waitUntil(func() bool { return node.Cache.IsHeld(kv.Span{Start: store.span.Start}) })
	for _, bundle := range []string{"plain", "plain2"} {
		require.NoError(t, c.deploy(node, bundle))
	}
	require.Zero(t, store.longReadCount.Load())
	c.waitUntil(func() bool { return c.countKeys(indexes[1].Prefix...) == 0 })
	resume()
	c.waitUntil(func() bool { return c.countKeys(indexes[0].Prefix...) == 0 })
}
