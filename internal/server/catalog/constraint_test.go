package catalog_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

type typedItem[T any] struct {
	ID    int `json:"id"`
	Value T   `json:"value"`
}

// upgradeItems registers an app whose field "value" has the type T.
func upgradeItems[T any](c *cluster) (*catalogtest.Node, error) {
	node := c.startGoNode(newItemApp[typedItem[T]](fmt.Sprintf("%T", *new(T)), "id"))
	return node, node.DeployGoApp(c.Context(), true)
}

func TestGoUpgradeChecksRowsAgainstTheNewTypes(t *testing.T) {
	c := newCluster(t)
	old, err := upgradeItems[string](c)
	require.NoError(t, err)
	old.MustCall(t, "items:put", `{"Rows":[{"id":1,"value":"soon"}]}`)
	_, err = upgradeItems[time.Time](c)
	require.ErrorContains(t, err, `field "value": expected an RFC 3339 time`)
	_, err = upgradeItems[netip.Addr](c)
	require.ErrorContains(t, err, `field "value": the value does not fit the Go type netip.Addr`)

	old.MustCall(t, "items:put", `{"Rows":[{"id":1,"value":"10.0.0.1"}]}`)
	_, err = upgradeItems[netip.Addr](c)
	require.NoError(t, err, "the old server must leave the check to the new one")
}

func TestWriteThatOnlyTheNewGoCodeCanCheckRefusesTheUpgrade(t *testing.T) {
	c := newCluster(t)
	old, err := upgradeItems[string](c)
	require.NoError(t, err)
	goApp, err := newItemApp[typedItem[netip.Addr]]("2", "id").Build()
	require.NoError(t, err)
	activationCount := 0
	upgraded := catalogtest.Start(t, catalog.Config{GoApp: goApp, Store: hookedStore{c.store, func() {
		if activationCount++; activationCount == 2 { // after the scan
			old.MustCall(t, "items:put", `{"Rows":[{"id":1,"value":"soon"}]}`)
		}
	}}})
	upgraded.Close()
	require.ErrorContains(t, upgraded.DeployGoApp(t.Context(), true), "a running mutation wrote a row that violates it")
}

// writeFormatVersion1Release stores an app as release a97cea8 did, with a string or a time.Time as its value. It returns the only row.
func (c *cluster) writeFormatVersion1Release() []value.Value {
	fields := []value.Value{value.NewNumber(1), value.NewString("soon")}
	c.store.Write(kv.Pair{Key: fields[0].AppendKey(schema.GetIndexPrefix(1)), Value: value.AppendRow(nil, fields)})
	c.store.Write(kv.Pair{Key: []byte{kv.CatalogPrefix, 'v', 0, 0, 0, 0, 0, 0, 0, 1}, Value: []byte(`{"formatVersion":1,"active":{"id":1,
		"layout":{"tables":[{"definition":{"name":"items","primaryKey":["id"],"fields":[
			{"name":"id","validator":{"type":"integer"}},{"name":"value","validator":{"type":"string"}}]},
			"primaryId":1,"indexIds":[],"columns":["id","value"]}],"lastIndexId":1},
		"go":{"version":"1+00000000","tables":["items"],"functions":["items:put","items:version"]}}}`)})
	require.NoError(c, c.store.ActivateCatalog(0, 1, 0, catalogtest.Timeout))
	return fields
}

func TestUpgradeOfFormatVersion1RefusesANarrowerType(t *testing.T) {
	c := newCluster(t)
	c.writeFormatVersion1Release()
	_, err := upgradeItems[time.Time](c)
	require.ErrorContains(t, err, `expected an RFC 3339 time`)
	require.ErrorContains(t, err, `{"id":1,"value":"soon"}`)
	require.ErrorContains(t, err, "--allow-unreadable-rows")
	_, err = upgradeItems[netip.Addr](c)
	require.ErrorContains(t, err, "netip.Addr")
	_, err = upgradeItems[string](c)
	require.NoError(t, err)
}

func TestGoAppOfFormatVersion1UpgradesWithUnreadableRowsIfAllowed(t *testing.T) {
	c := newCluster(t)
	fields := c.writeFormatVersion1Release()
	c.requireRefusedApp(&readset.App{Version: "2"}, "- function items:put")
	c.mustDeployUnchecked(newItemApp[typedItem[time.Time]]("2", "id"))
	require.Equal(t, 1, c.countKeys(kv.TablePrefix))
	current, err := catalog.ReadSchema(c.store)
	require.NoError(t, err)
	require.ErrorContains(t, current.Tables[0].CheckFields(fields), "RFC 3339")
}

func TestServerWithoutTheGoCodeRunsNoTypeScriptWriter(t *testing.T) {
	c := newCluster(t)
	app := &readset.App{Version: "1"}
	readset.NewTable[typedItem[netip.Addr]](app, "hosts", "id")
	node := c.startGoNode(app)
	require.NoError(t, node.DeployGoApp(t.Context(), false))
	require.NoError(t, c.deploy(node, "plain"))
	node.MustCall(t, "items:put", `{"Rows":[]}`)
	_, err := c.startNode().Call("items:put", `{"Rows":[]}`)
	require.True(t, strings.HasPrefix(fmt.Sprint(err), "unavailable: "), err)
}

func TestBundleThatSharesAGoTableIsBoundByItsTypes(t *testing.T) {
	c := newCluster(t)
	app := &readset.App{Version: "1"}
	readset.NewTable[typedItem[time.Time]](app, "items", "id")
	node := c.startGoNode(app)
	require.NoError(t, node.DeployGoApp(t.Context(), false))
	require.NoError(t, c.deploy(node, "text"))
	const rows = `{"Rows":[{"id":1,"value":"soon"}]}`
	_, err := node.Call("items:put", rows)
	require.ErrorContains(t, err, "expected an RFC 3339 time")

	withoutTable := c.startGoNode(&readset.App{Version: "2"})
	require.NoError(t, withoutTable.DeployGoApp(t.Context(), false))
	withoutTable.MustCall(t, "items:put", rows)
}
