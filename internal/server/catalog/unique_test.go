package catalog_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/index"
)

const duplicateMessage = `duplicate in unique index "sorted" of table "items": another row has the same "rate"`

func (c *cluster) buildUniqueApp() *catalog.GoApp {
	goApp := c.buildApp(newItemApp[item]("unique", "id", "rate"))
	goApp.GetDefinition().Tables[0].Indexes[0].IsUnique = true
	return goApp
}

func putRate(node *catalogtest.Node, id, rate int) error {
	_, err := node.Call("items:put", fmt.Sprintf(`{"Rows":[{"id":%d,"rate":%d}]}`, id, rate))
	return err
}

func TestOneOfConcurrentDuplicatesCommits(t *testing.T) {
	c := newCluster(t)
	var (
		writers      sync.WaitGroup
		commitCounts [30]atomic.Int32
		nodes        []*catalogtest.Node
	)
	for range 4 {
		nodes = append(nodes, c.startHookedNode(c.buildUniqueApp(), func(int) {}))
	}
	require.NoError(t, nodes[0].DeployGoApp(t.Context(), false))
	for nodeIndex, node := range nodes {
		writers.Go(func() {
			for rate := range commitCounts {
				if err := putRate(node, rate*len(nodes)+nodeIndex, rate); err == nil {
					commitCounts[rate].Add(1)
				} else {
					assert.ErrorContains(t, err, duplicateMessage)
				}
			}
		})
	}
	writers.Wait()
	for rate := range commitCounts {
		require.EqualValues(t, 1, commitCounts[rate].Load(), "rate %d", rate)
	}
	require.Equal(t, `"0"`, nodes[0].MustCall(t, "items:compare", ""))
}

// The table takes three batches. Random writes of a few rows and rates precede each batch and each catalog version.
func TestUniqueBackfillUnderWritesIsRefusedOrExact(t *testing.T) {
	const rowCount = 4100
	var rows []byte
	for id := range rowCount {
		rows = fmt.Appendf(rows, `{"id":%d,"rate":%d},`, id, id)
	}
	var acceptedCount, refusedCount atomic.Int32
	t.Cleanup(func() { assert.True(t, acceptedCount.Load() > 0 && refusedCount.Load() > 0) })
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, random := newCluster(t), rand.New(rand.NewPCG(seed, 0))
			old := c.mustDeployApp(bundles["plain"], false)
			old.MustCall(t, "items:put", `{"Rows":[`+string(rows[:len(rows)-1])+`]}`)
			ids := []int{0, 1, 2500, 2501, 4050, 4051}
			rates, hasDuplicate, hadDuplicate := slices.Clone(ids), false, false
			writeRandomly := func() {
				index, rate := random.IntN(len(ids)), rowCount+random.IntN(20)
				if random.IntN(5) == 0 {
					rate = ids[random.IntN(len(ids))]
				}
				if random.IntN(4) == 0 {
					rate = -1 - index // stands for no row
					old.MustCall(t, "items:delete", fmt.Sprintf(`{"id":%d}`, ids[index]))
				} else if err := putRate(old, ids[index], rate); err != nil {
					require.ErrorContains(t, err, duplicateMessage)
					require.Contains(t, rates, rate)
					return
				}
				rates[index] = rate
				hasDuplicate = len(slices.Compact(slices.Sorted(slices.Values(rates)))) < len(rates)
				hadDuplicate = hadDuplicate || hasDuplicate
			}
			node := c.startHookedNode(c.buildUniqueApp(), func(int) { writeRandomly() })
			_, err := node.DeployGoVersion(t.Context(), "unique", catalog.DeployOptions{Report: func(catalog.Progress) { writeRandomly() }})
			if err != nil {
				refusedCount.Add(1)
				require.ErrorContains(t, err, duplicateMessage)
				require.True(t, hadDuplicate)
				return
			}
			acceptedCount.Add(1)
			require.False(t, hasDuplicate)
			require.Equal(t, `"0"`, node.MustCall(t, "items:compare", ""))
			for _, rate := range rates {
				require.Equal(t, rate < 0, putRate(node, rowCount, rate) == nil, "rate %d", rate)
			}
		})
	}
}

func TestDeployOverDuplicatesNamesBothRows(t *testing.T) {
	c := newCluster(t)
	old := c.mustDeployApp(bundles["indexed"], false)
	old.MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":5},{"id":2,"rate":5}]}`)
	node := c.startHookedNode(c.buildUniqueApp(), func(int) {})
	require.ErrorContains(t, node.DeployGoApp(t.Context(), false), duplicateMessage+` (its primary key is [1]); the row with primary key [2] is {"id":2,"rate":5}`)
	require.NoError(t, putRate(old, 2, 6))
	require.NoError(t, node.DeployGoApp(t.Context(), false))
	c.requireRefusedApp(bundles["indexed"], "index items.sorted: stops being unique")
}

func TestRowThatIsNotBackfilledLeavesTheUniqueEntryOfAnother(t *testing.T) {
	c := newCluster(t)
	old := c.mustDeployApp(bundles["plain"], false)
	var rows []byte
	for id := range 2100 {
		rows = fmt.Appendf(rows, `{"id":%d,"rate":%d},`, id, id)
	}
	old.MustCall(t, "items:put", `{"Rows":[`+string(rows[:len(rows)-1])+`]}`)
	moveRate := sync.OnceFunc(func() { // after the first batch
		require.NoError(t, putRate(old, 0, 2050))
		old.MustCall(t, "items:delete", `{"id":2050}`)
	})
	node := c.startHookedNode(c.buildUniqueApp(), func(int) {})
	_, err := node.DeployGoVersion(t.Context(), "unique", catalog.DeployOptions{Report: func(catalog.Progress) { moveRate() }})
	require.NoError(t, err)
	require.ErrorContains(t, putRate(node, 1, 2050), duplicateMessage)
}

func TestUniqueIndexNeedsTheClusterVersion(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		t := c.T
		c.store.SetClusterVersion(clusterversion.Initial)
		node := c.startHookedNode(c.buildUniqueApp(), func(int) {})
		require.ErrorContains(t, node.InitializeCluster(t.Context()), "index items.sorted")
		c.mustDeployApp(bundles["indexed"], false)
		require.ErrorContains(t, node.DeployGoApp(t.Context(), false), "index items.sorted")
		require.Equal(t, 2, c.readRecord().FormatVersion)
		c.store.SetClusterVersion(clusterversion.IndexKinds)
		require.NoError(t, node.DeployGoApp(t.Context(), false))
		require.Equal(t, 4, c.readRecord().FormatVersion, "an earlier release must refuse a backup with the index")
	})
}

func TestAggregateIndexNeedsTheClusterVersion(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		c.store.SetClusterVersion(clusterversion.IndexTypes - 1)
		goApp := c.buildApp(newItemApp[item]("aggregate", "id", "rate"))
		goApp.GetDefinition().Tables[0].Indexes[0].Type = index.Aggregate
		node := c.startHookedNode(goApp, func(int) {})
		require.ErrorContains(c, node.DeployGoApp(c.Context(), false), "index items.sorted")
		c.store.SetClusterVersion(clusterversion.IndexTypes)
		require.NoError(c, node.DeployGoApp(c.Context(), false))
		require.Greater(c, c.readRecord().FormatVersion, 4, "an earlier release must refuse a backup with the index")
	})
}

type storedRecord struct {
	FormatVersion int
	Target        map[string]any
}

func (c *cluster) readRecord() (stored storedRecord) {
	at, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(c, err)
	key := binary.BigEndian.AppendUint64([]byte{kv.CatalogPrefix, 'v'}, at.CatalogVersion)
	results, err := c.store.Read(at, []kv.ReadRange{{Span: kv.Span{Start: key}}}, catalogtest.Timeout)
	require.NoError(c, err)
	require.NoError(c, json.Unmarshal(results[0].Pairs[0].Value, &stored))
	return stored
}
