package catalog_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

func loadSearchBundle(bundle []byte) (catalog.Code, error) {
	app := readset.NewApp()
	app.Version = string(bundle)
	items := readset.NewTable[item](app, "items", "id")
	byNote := items.NewSearchIndex("by_note", "note")
	readset.Query(app, "items:version", func(*readset.QueryContext, struct{}) (string, error) { return app.Version, nil })
	readset.Mutation(app, "items:put", func(ctx *readset.MutationContext, row item) (bool, error) { return true, items.Put(ctx, &row) })
	readset.Query(app, "items:count", func(ctx *readset.QueryContext, arguments struct{ Text string }) (int, error) {
		rows, err := byNote.Search(ctx, arguments.Text).Collect()
		return len(rows), err
	})
	return app.Build()
}

// startWithFirstTerms returns a server of a cluster that has just risen to the latest version, after it stored the notes.
func (c *cluster) startWithFirstTerms(notes ...string) *catalogtest.Node {
	c.store.SetClusterVersion(clusterversion.SearchTerms - 1)
	node := c.startSearchNode()
	require.NoError(c, c.deploy(node, "first"))
	for id, note := range notes {
		node.MustCall(c, "items:put", fmt.Sprintf(`{"id":%d,"rate":0,"note":%q}`, id, note))
	}
	node.Close() // which ends its maintenance
	c.store.SetClusterVersion(clusterversion.Latest)
	return node
}

func (c *cluster) startSearchNode() *catalogtest.Node {
	return catalogtest.Start(c, catalog.Config{Store: c.store, LoadBundle: loadSearchBundle})
}

const trademarkedNote, trademarkSearch = "Acme™ Freight", `{"Text":"acme freight"}`

func TestSearchIndexGetsTheLatestTermsWithoutADeploy(t *testing.T) {
	c := newCluster(t)
	node := c.startWithFirstTerms(trademarkedNote, "Acme Freight")
	require.Equal(t, "1", node.MustCall(t, "items:count", trademarkSearch))
	c.startSearchNode()
	c.waitUntil(func() bool { return node.MustCall(t, "items:count", trademarkSearch) == "2" })
}

func TestDeployDoesNotWaitForTheRebuildOfSearchIndexes(t *testing.T) {
	c := newCluster(t)
	node := c.startWithFirstTerms(trademarkedNote)
	ctx, cancel := context.WithCancel(t.Context())
	_, err := node.Deploy(ctx, []byte("first"), catalog.DeployOptions{Report: func(catalog.Progress) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)
	deployment, err := node.Deploy(t.Context(), []byte("second"), catalog.DeployOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{"items.by_note"}, deployment.PendingIndexes)
	c.startSearchNode()
	c.waitUntil(func() bool { return node.MustCall(t, "items:count", trademarkSearch) == "1" })
	require.Equal(t, `"second"`, node.MustCall(t, "items:version", ""))
}

func TestSearchOfManyTermsChecksThemAll(t *testing.T) {
	c := newCluster(t)
	node := c.startSearchNode()
	require.NoError(t, c.deploy(node, "first"))
	const address = "广东省深圳市龙岗区平湖街道物流园区三号仓"
	characters := strings.Split(address, "")
	node.MustCall(t, "items:put", fmt.Sprintf(`{"id":-1,"rate":0,"note":%q}`, address))
	for id, omitted := range characters {
		node.MustCall(t, "items:put", fmt.Sprintf(`{"id":%d,"rate":0,"note":%q}`, id, strings.ReplaceAll(address, omitted, "")))
	}
	require.Equal(t, "1", node.MustCall(t, "items:count", fmt.Sprintf(`{"Text":%q}`, address)))
}

func TestRebuildThatARestoreCancelsStartsAgain(t *testing.T) {
	c := newCluster(t)
	node, restoring := c.startWithFirstTerms(trademarkedNote), sync.OnceFunc(c.recordRestore)
	catalogtest.Start(t, catalog.Config{Store: hookedStore{c.store, restoring}, LoadBundle: loadSearchBundle})
	c.waitUntil(func() bool { return node.MustCall(t, "items:count", trademarkSearch) == "1" })
}
