package catalog_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/schema"
)

// secondIndexSpan contains the first index or queue that is added to a schema of one table.
var secondIndexSpan = kv.Span{Start: schema.GetIndexPrefix(2), End: schema.GetIndexPrefix(3)}

// lostIndexStore fails the commits that write to secondIndexSpan. If onFailedRead is set, the reads of that span fail too.
type lostIndexStore struct {
	kv.Store
	onFailedRead func()
}

func (s lostIndexStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if s.onFailedRead != nil && secondIndexSpan.Contains(ranges[0].Span.Start) {
		s.onFailedRead()
		return nil, kv.ErrUnavailable
	}
	return s.Store.Read(at, ranges, timeout)
}

func writesSecondIndex(transaction *kv.Transaction) bool {
	return slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return secondIndexSpan.Contains(write.Key) })
}

func (s lostIndexStore) Commit(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	if writesSecondIndex(transaction) {
		return kv.CommitResult{}, kv.ErrUnavailable
	}
	return s.Store.Commit(transaction, timeout)
}

func (s lostIndexStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	if writesSecondIndex(transaction) {
		go done(kv.CommitResult{}, kv.ErrUnavailable)
		return
	}
	s.Store.StartCommit(transaction, timeout, done)
}

func TestDeployDoesNotBeginWhileTheRegionOfANewIndexIsLost(t *testing.T) {
	c := newCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := catalogtest.Start(t, catalog.Config{Store: lostIndexStore{c.store, cancel}, LoadBundle: loadBundle})
	require.NoError(t, c.deploy(node, "plain"))
	_, err := node.Deploy(ctx, []byte("indexed"), catalog.DeployOptions{})
	require.ErrorIs(t, err, context.Canceled)
	node.MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":1}]}`)

	node.Close() // or it might take over the backfill, and abandon it for the region that it still cannot reach
	recovered := c.startNode()
	require.NoError(t, c.deploy(recovered, "indexed"))
	require.Equal(t, `"0"`, recovered.MustCall(t, "items:compare", ""))
}

func TestGoUpgradeDoesNotBeginWhileTheRegionOfItsQueueIsLost(t *testing.T) {
	c := newCluster(t)
	old := catalogtest.StartApp(t, lostIndexStore{Store: c.store}, newItemApp[typedItem[status]]("1", "id"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	next := newItemApp[typedItem[status]]("2", "id")
	node := catalogtest.Start(t, catalog.Config{Store: lostIndexStore{c.store, cancel}, GoApp: c.buildApp(next)})
	require.ErrorIs(t, node.DeployGoApp(ctx, false), context.Canceled)
	require.NoError(t, putStatus(old, "open"))
	node.Close() // or it might take over the upgrade, and abandon it for the region that it still cannot reach
	c.mustDeployApp(next, false)
}

func TestNewTableInALostRegionBlocksNeitherItsDeployNorOtherTables(t *testing.T) {
	c := newCluster(t)
	store := lostIndexStore{c.store, func() { t.Error("the region of the new table was read") }}
	catalogtest.StartApp(t, store, newItemApp[item]("1", "id"))
	app := newItemApp[item]("2", "id")
	readset.NewTable[item](app, "added", "id")
	node := catalogtest.StartApp(t, store, app)
	node.MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":1}]}`)

	current, err := catalog.ReadSchema(c.store)
	require.NoError(t, err)
	added, err := current.FindTable("added")
	require.NoError(t, err)
	require.True(t, secondIndexSpan.Contains(added.Primary.Prefix))
}

// failingStore has lostSpan without a majority from the first catalog version that it activates, until isRestored.
type failingStore struct {
	kv.Store
	lostSpan           kv.Span
	isLost, isRestored atomic.Bool
	failureCount       atomic.Int32
}

func (s *failingStore) ActivateCatalog(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	s.isLost.Store(true)
	return s.Store.ActivateCatalog(expectedVersion, version, retainedTimestamp, timeout)
}

func (s *failingStore) isUnavailable(key []byte) bool {
	return s.isLost.Load() && !s.isRestored.Load() && s.lostSpan.Contains(key) && s.failureCount.Add(1) > 0
}

func (s *failingStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if s.isUnavailable(ranges[0].Span.Start) {
		return nil, kv.ErrUnavailable
	}
	return s.Store.Read(at, ranges, timeout)
}

func (s *failingStore) Commit(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	if slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return s.isUnavailable(write.Key) }) {
		return kv.CommitResult{}, kv.ErrUnavailable
	}
	return s.Store.Commit(transaction, timeout)
}

func TestBackfillIsAbandonedWhenTheRegionOfItsIndexIsLost(t *testing.T) {
	c := newCluster(t)
	writer := c.startLoadedNode(1)
	writer.Close() // so that it does not take over the backfill
	store := &failingStore{Store: c.store, lostSpan: secondIndexSpan}
	node := catalogtest.Start(t, catalog.Config{Store: store, LoadBundle: loadBundle})
	require.ErrorContains(t, c.deploy(node, "indexed"), "nothing was deployed: the deploy was canceled, since it would block writes: read the new index")
	writer.MustCall(t, "items:put", `{"Rows":[{"id":2,"rate":1}]}`)
	require.Zero(t, c.countKeys(secondIndexSpan.Start...), "a mutation still writes to the lost region")

	store.isRestored.Store(true)
	require.NoError(t, c.deploy(node, "indexed"))
	require.Equal(t, `"0"`, node.MustCall(t, "items:compare", ""))
}

func TestBackfillOutlastsAnOutageOfItsRows(t *testing.T) {
	c := newCluster(t)
	c.startLoadedNode(1).Close()
	store := &failingStore{Store: c.store, lostSpan: kv.Span{Start: schema.GetIndexPrefix(1), End: secondIndexSpan.Start}}
	node := catalogtest.Start(t, catalog.Config{Store: store, LoadBundle: loadBundle})
	deployErrors := make(chan error, 1)
	go func() { deployErrors <- c.deploy(node, "indexed") }()
	c.waitUntil(func() bool { return store.failureCount.Load() >= 3 })
	store.isRestored.Store(true)
	require.NoError(t, <-deployErrors)
	require.Equal(t, `"0"`, node.MustCall(t, "items:compare", ""))
}
