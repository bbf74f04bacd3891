package catalog_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

const hotfixRowCount = 4100

// loadHotfixBundle adds the bundle "declared", which has the schema of "indexed" and functions that ignore the index.
func loadHotfixBundle(bundle []byte) (catalog.Code, error) {
	if string(bundle) != "declared" {
		return loadBundle(bundle)
	}
	code, err := loadBundle([]byte("plain2"))
	indexed, indexedErr := loadBundle([]byte("indexed"))
	return schemaCode{code, indexed.GetDefinition()}, errors.Join(err, indexedErr)
}

// startBackfill leaves the deploy of "indexed" after its first batch, on a server that continues it only during a deploy. A bundle
// reads the new index if its padding says so.
func (c *cluster) startBackfill() *catalogtest.Node {
	c.startLoadedNode(hotfixRowCount).Close()
	node := catalogtest.Start(c, catalog.Config{Store: c.store, LoadBundle: loadHotfixBundle, MayReadIndex: func(bundle []byte, name string) bool {
		return strings.HasSuffix(string(bundle), " reads "+name)
	}})
	node.Close()
	ctx, cancel := context.WithCancel(c.Context())
	_, err := node.Deploy(ctx, []byte("indexed"), catalog.DeployOptions{Report: func(catalog.Progress) { cancel() }})
	require.ErrorIs(c, err, context.Canceled)
	return node
}

// finishBackfill deploys code that reads the index, and requires that it builds the index of startBackfill, and no row of it twice.
func (c *cluster) finishBackfill(node *catalogtest.Node) {
	var rowCounts []int64
	entries, err := c.store.Read(c.store.GetNewestStamp(), []kv.ReadRange{{Span: secondIndexSpan, Limit: 1}}, catalogtest.Timeout)
	require.NoError(c, err)
	c.store.Write(kv.Pair{Key: entries[0].Pairs[0].Key}) // a repeated batch would restore it
	deployment, err := node.Deploy(c.Context(), []byte("indexed2 reads sorted"), catalog.DeployOptions{Report: func(progress catalog.Progress) {
		rowCounts = append(rowCounts, progress.RowCount)
	}})
	require.NoError(c, err)
	require.Empty(c, deployment.PendingIndexes)
	require.EqualValues(c, hotfixRowCount, rowCounts[len(rowCounts)-1])
	require.Equal(c, `"-1"`, node.MustCall(c, "items:compare", ""))
	c.store.Write(entries[0].Pairs[0]) // for the audit
}

func TestHotfixGoesLiveDuringABackfillAndKeepsItsProgress(t *testing.T) {
	for _, hotfix := range []string{"plain2", "declared"} { // with the active schema, and with the pending schema
		t.Run(hotfix, func(t *testing.T) {
			c := newCluster(t)
			node := c.startBackfill()
			deployment, err := node.Deploy(t.Context(), []byte(hotfix), catalog.DeployOptions{})
			require.NoError(t, err)
			require.Equal(t, []string{"items.sorted"}, deployment.PendingIndexes)
			require.Equal(t, `"plain2"`, node.MustCall(t, "items:version", ""))
			node.MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":7}]}`)
			c.finishBackfill(node)
		})
	}
}

func TestCodeThatReadsTheNewIndexWaitsForItsBackfill(t *testing.T) {
	c := newCluster(t)
	node := c.startBackfill()
	ctx, cancel := context.WithCancel(t.Context())
	_, err := node.Deploy(ctx, []byte("indexed2 reads sorted"), catalog.DeployOptions{Report: func(catalog.Progress) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, `"plain"`, node.MustCall(t, "items:version", ""))
	c.finishBackfill(node)
}

func TestBackfillDoesNotUndoAHotfix(t *testing.T) {
	c := newCluster(t)
	node := c.startBackfill()
	_, err := node.Deploy(t.Context(), []byte("indexed"), catalog.DeployOptions{Report: func(catalog.Progress) {
		require.NoError(t, c.deploy(node, "plain2"))
	}})
	require.ErrorContains(t, err, "a later deploy replaced the code")
	survivor := c.startNode()
	c.waitUntil(func() bool {
		current, err := catalog.ReadSchema(c.store)
		return err == nil && len(current.Tables[0].Indexes) == 1
	})
	require.Equal(t, `"plain2"`, survivor.MustCall(t, "items:version", ""))
	require.NoError(t, c.deploy(survivor, "indexed2"))
	require.Equal(t, hotfixRowCount, c.countKeys(secondIndexSpan.Start...))
}

func TestSecondDeployOfAHotfixCancelsTheBackfill(t *testing.T) {
	c := newCluster(t)
	node := c.startBackfill()
	for _, isCanceled := range []bool{false, true} {
		require.NoError(t, c.deploy(node, "plain2"))
		current, err := catalog.ReadSchema(c.store)
		require.NoError(t, err)
		require.Equal(t, isCanceled, current.Tables[0].Change == nil)
	}
}

func TestGoHotfixGoesLiveDuringABackfill(t *testing.T) {
	c := newCluster(t)
	old := c.mustDeployApp(bundles["plain"], false)
	old.MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":1}]}`)
	old.Close()
	c.interruptUpgrade(bundles["indexed"], 1)
	hotfix := c.startGoNode(bundles["plain2"])
	hotfix.Close()
	require.NoError(t, hotfix.DeployGoApp(t.Context(), false))
	require.Equal(t, `"plain2"`, hotfix.MustCall(t, "items:version", ""))
	hotfix.MustCall(t, "items:put", `{"Rows":[{"id":2,"rate":1}]}`)
	require.Equal(t, 1, c.countKeys(secondIndexSpan.Start...), "the index is maintained, but not yet built")
	require.Equal(t, `"0"`, c.mustDeployApp(bundles["indexed2"], false).MustCall(t, "items:compare", ""))
	require.Equal(t, 2, c.countKeys(secondIndexSpan.Start...))
}

func TestBundleMayOmitTheIndexThatAHotfixOfTheGoAppLeft(t *testing.T) {
	c := newCluster(t)
	c.mustDeployApp(bundles["plain"], false).MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":1}]}`)
	c.interruptUpgrade(bundles["indexed"], 1)
	goApp := c.buildApp(bundles["plain2"])
	node := catalogtest.Start(t, catalog.Config{Store: c.store, GoApp: goApp, LoadBundle: func([]byte) (catalog.Code, error) {
		empty, err := loadBundle([]byte("empty"))
		return schemaCode{empty, goApp.GetDefinition()}, err
	}})
	require.NoError(t, node.DeployGoApp(t.Context(), false))
	c.waitUntil(func() bool { return !catalog.HasUnfinishedDeploy(c.store) })
	require.NoError(t, c.deploy(node, "shared"))
}
