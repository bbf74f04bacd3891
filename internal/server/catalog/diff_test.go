package catalog_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

func TestDeployCannotRemoveWhatAConcurrentDeployAdded(t *testing.T) {
	c := newCluster(t)
	other := c.startLoadedNode(0)
	deployOther := sync.OnceFunc(func() { require.NoError(t, c.deploy(other, "indexed")) })
	outdated := catalogtest.Start(t, catalog.Config{LoadBundle: loadBundle, Store: hookedStore{c.store, deployOther}})
	outdated.Close()
	_, err := outdated.Deploy(t.Context(), []byte("plain2"), catalog.DeployOptions{})
	require.ErrorContains(t, err, "2 breaking changes:\n- function items:compare\n- index items.sorted")
	require.Equal(t, `"indexed"`, other.MustCall(t, "items:version", ""))
}

func TestGoAppNeedsPermissionForBreakingChanges(t *testing.T) {
	c := newCluster(t)
	old := c.startGoNode(bundles["indexed"])
	require.NoError(t, old.DeployGoApp(t.Context(), false))

	upgraded := c.startGoNode(newItemApp[integerItem]("2", "id"))
	require.ErrorContains(t, upgraded.DeployGoApp(t.Context(), false), `3 breaking changes:
~ argument "Rows" of function items:put: gets a narrower type
- function items:compare
- index items.sorted`)
	require.NoError(t, old.CheckReady())
	_, err := c.startNode().Deploy(t.Context(), []byte("empty"), catalog.DeployOptions{})
	require.ErrorContains(t, err, "- function items:version\n- table items", "a server without Go code would remove it")

	require.NoError(t, upgraded.DeployGoApp(t.Context(), true))
	require.NoError(t, c.startGoNode(newItemApp[integerItem]("2", "id")).DeployGoApp(t.Context(), false), "later servers need no flag")
	require.ErrorContains(t, c.startGoNode(&readset.App{Version: "3"}).DeployGoApp(t.Context(), false), "- table items")
}

func TestRemovingARecurringJobIsBreaking(t *testing.T) {
	c := newCluster(t)
	register := func(interval time.Duration) error {
		app := newItemApp[item]("1", "id")
		if interval > 0 {
			app.RunEvery("expire", interval, "items:delete", itemKey{ID: 1})
		}
		return c.startGoNode(app).DeployGoApp(t.Context(), false)
	}
	require.NoError(t, register(time.Hour))
	require.NoError(t, register(time.Minute))
	require.ErrorContains(t, register(0), "1 breaking change:\n"+`- recurring job "expire" of function items:delete`)
}
