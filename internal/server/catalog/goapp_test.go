package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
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

// deployApp starts a node without background maintenance, so that only deploys advance a change.
func (c *cluster) deployApp(app *readset.App, allowsBreakingChanges bool) (*catalogtest.Node, error) {
	node := c.startHookedNode(c.buildApp(app), func(int) {})
	return node, node.DeployGoApp(c.Context(), allowsBreakingChanges)
}

func (c *cluster) buildApp(app *readset.App) *catalog.GoApp {
	goApp, err := app.Build()
	require.NoError(c, err)
	return goApp
}

// startHookedNode calls hook before each change of the catalog version, with its number from 1.
func (c *cluster) startHookedNode(goApp *catalog.GoApp, hook func(activationNumber int)) *catalogtest.Node {
	activationCount := 0
	node := catalogtest.Start(c, catalog.Config{GoApp: goApp, LoadBundle: loadBundle, Store: hookedStore{c.store, func() {
		activationCount++
		hook(activationCount)
	}}})
	node.Close()
	return node
}

func (c *cluster) mustDeployApp(app *readset.App, allowsBreakingChanges bool) *catalogtest.Node {
	node, err := c.deployApp(app, allowsBreakingChanges)
	require.NoError(c, err)
	return node
}

func (c *cluster) requireRefusedApp(app *readset.App, expected string) {
	_, err := c.deployApp(app, false)
	require.ErrorContains(c, err, expected)
}

// interruptUpgrade stops the server of app after activationCount catalog versions.
func (c *cluster) interruptUpgrade(app *readset.App, activationCount int) {
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	if activationCount == 0 {
		cancel()
	}
	node := c.startHookedNode(c.buildApp(app), func(activationNumber int) {
		if activationNumber == activationCount {
			cancel()
		}
	})
	require.ErrorIs(c, node.DeployGoApp(ctx, false), context.Canceled)
}

func TestDeployOfTheActiveVersionCancelsAPendingUpgrade(t *testing.T) {
	c := newCluster(t)
	c.mustDeployApp(bundles["plain"], false)
	c.interruptUpgrade(bundles["indexed"], 1)
	for _, isCanceled := range []bool{false, true} {
		current, err := catalog.ReadSchema(c.store)
		require.NoError(t, err)
		require.Equal(t, isCanceled, current.Tables[0].Change == nil)
		c.mustDeployApp(bundles["plain"], false)
	}
}

func TestOnlyAServerOfTheNewGoVersionActivatesIt(t *testing.T) {
	c := newCluster(t)
	old := c.mustDeployApp(bundles["plain"], false)
	c.interruptUpgrade(bundles["indexed"], 2)
	c.startGoNode(bundles["plain"])
	time.Sleep(500 * time.Millisecond) // for its first round of maintenance
	require.Equal(t, `"plain"`, old.MustCall(t, "items:version", ""))
	require.Equal(t, `"indexed"`, c.mustDeployApp(bundles["indexed"], false).MustCall(t, "items:version", ""))
}

func TestServerThatCannotServeDoesNotActivateAPendingGoVersion(t *testing.T) {
	c := newCluster(t)
	old := c.mustDeployApp(bundles["plain"], false)
	c.interruptUpgrade(bundles["indexed"], 2)
	checked := make(chan struct{})
	node := catalogtest.Start(t, catalog.Config{Store: c.store, GoApp: c.buildApp(bundles["indexed"]), CheckServing: sync.OnceValue(func() error {
		close(checked)
		return errors.New("no keys")
	})})
	select {
	case <-checked:
	case <-time.After(catalogtest.Timeout):
	}
	node.Close()
	require.Equal(t, `"plain"`, old.MustCall(t, "items:version", ""))
}

func newTableApp[Row any](keyField string, indexes map[string]string) *readset.App {
	app := &readset.App{Version: "1"}
	items := readset.NewTable[Row](app, "items", keyField)
	for name, field := range indexes {
		items.NewIndex(name, field)
	}
	return app
}

func TestGoUpgradeCannotRedefineATableOfTheBundle(t *testing.T) {
	c := newCluster(t)
	require.NoError(t, c.deploy(c.startNode(), "indexed"))
	byRate, byID := map[string]string{"sorted": "rate"}, map[string]string{"sorted": "id"}
	c.requireRefusedApp(newTableApp[integerItem]("id", byRate), "table items: differs from its declaration in the deployed TypeScript bundle")
	c.mustDeployApp(newTableApp[item]("id", map[string]string{"sorted": "rate", "added": "id"}), false)
	c.requireRefusedApp(newTableApp[item]("rate", byRate), "another primary key")
	c.requireRefusedApp(newTableApp[item]("id", byID), "index items.sorted on other fields")
	c.mustDeployApp(newTableApp[item]("id", nil), true)
	_, err := c.deployApp(newTableApp[item]("id", byID), true)
	require.ErrorContains(t, err, "index items.sorted on other fields", "neither in two steps, nor with permission")
}

func TestNarrowerGoArgumentIsBreaking(t *testing.T) {
	c := newCluster(t)
	c.mustDeployApp(newItemApp[typedItem[int32]]("1", "id"), false)
	c.requireRefusedApp(newItemApp[typedItem[int16]]("1", "id"), `argument "Rows" of function items:put: gets a narrower type`)
	c.mustDeployApp(newItemApp[typedItem[int]]("1", "id"), false)
}

type status string

func (s *status) UnmarshalText(text []byte) error {
	*s = status(text)
	return nil
}

// startStricterNode starts a version whose type status refuses "void". One binary cannot have two types of one name.
func (c *cluster) startStricterNode(hook func(activationNumber int)) *catalogtest.Node {
	goApp := c.buildApp(newItemApp[typedItem[status]]("2", "id"))
	goApp.GetDefinition().Tables[0].Fields[1].CheckGoValue = func(stored value.Value) error {
		if stored.Text == "void" {
			return errors.New("unknown status")
		}
		return nil
	}
	return c.startHookedNode(goApp, hook)
}

func putStatus(node *catalogtest.Node, text string) error {
	_, err := node.Call("items:put", fmt.Sprintf(`{"Rows":[{"id":1,"value":%q}]}`, text))
	return err
}

func TestDecoderThatKeepsItsNameChecksStoredAndConcurrentValues(t *testing.T) {
	c := newCluster(t)
	old := c.mustDeployApp(newItemApp[typedItem[status]]("1", "id"), false)
	upgradeApp := func(stored, writtenAfterScan string) error {
		require.NoError(t, putStatus(old, stored))
		return c.startStricterNode(func(activationNumber int) {
			switch activationNumber {
			case 2:
				require.NoError(t, putStatus(old, writtenAfterScan))
			case 3:
				old.MustCall(t, "items:delete", `{"id":1}`)
				require.NoError(t, putStatus(old, writtenAfterScan), "the value is queued")
				require.ErrorContains(t, putStatus(old, "unchecked"), "unavailable")
			}
		}).DeployGoApp(t.Context(), false)
	}
	require.ErrorContains(t, upgradeApp("void", "open"), `refused: table "items": field "value": unknown status`)
	require.ErrorContains(t, upgradeApp("open", "void"), `a running mutation wrote a row that violates it: table "items": field "value": unknown status`)
	require.NoError(t, upgradeApp("open", "claimed"))
	c.startNode()
	c.waitUntil(func() bool { return c.countKeys(kv.TablePrefix) == 1 })
}

func TestWritesResumeIfTheNewVersionDiesInItsLastCheck(t *testing.T) {
	c := newCluster(t)
	app := newItemApp[typedItem[status]]("1", "id")
	old := c.mustDeployApp(app, false)
	c.interruptUpgrade(newItemApp[typedItem[status]]("2", "id"), 2)
	require.ErrorContains(t, putStatus(old, "void"), "unavailable")
	c.startGoNode(app)
	c.waitUntil(func() bool { return putStatus(old, "void") == nil })
	require.ErrorContains(t, c.startStricterNode(func(int) {}).DeployGoApp(t.Context(), false), "unknown status")
}

func TestNarrowerSchemaOfADeadGoVersionStopsBeingEnforced(t *testing.T) {
	c := newCluster(t)
	app := newItemApp[typedItem[int]]("1", "id")
	old := c.mustDeployApp(app, false)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	narrower := c.buildApp(newItemApp[typedItem[int16]]("2", "id"))
	require.ErrorIs(t, c.startHookedNode(narrower, func(activationNumber int) {
		if activationNumber == 2 {
			cancel()
		}
	}).DeployGoApp(ctx, true), context.Canceled)
	putLargeValue := func() error {
		_, err := old.Call("items:put", `{"Rows":[{"id":1,"value":40000}]}`)
		return err
	}
	require.ErrorContains(t, putLargeValue(), "under the schema that is being deployed")
	c.startGoNode(app)
	c.waitUntil(func() bool { return putLargeValue() == nil })
	require.ErrorContains(t, c.startHookedNode(narrower, func(int) {}).DeployGoApp(t.Context(), true), "32767")
}

type address struct {
	DepotID int64  `json:"depotId,string"`
	Town    string `json:"town,omitempty"`
	Floor   int8   `json:"floor,omitempty"`
}

type renamedAddress struct {
	DepotID int64  `json:"depotId,string"`
	City    string `json:"city,omitempty"`
}

func TestRenamedFieldOfAStructWithTagOptionsIsRefused(t *testing.T) {
	c := newCluster(t)
	old, err := upgradeItems[address](c)
	require.NoError(t, err)
	old.MustCall(t, "items:put", `{"Rows":[{"id":1,"value":{"depotId":"7","town":"Gary"}}]}`)
	_, err = upgradeItems[renamedAddress](c)
	require.ErrorContains(t, err, `field "value.town": no such field is declared`)
}

// writeOpaqueRelease stores an app with typedItem[address] as release 9c81c87 did, and a row with the JSON text of an address.
func (c *cluster) writeOpaqueRelease(text string) {
	fields := []value.Value{value.NewNumber(1), {Kind: value.Composite, Text: text}}
	c.store.Write(kv.Pair{Key: fields[0].AppendKey(schema.GetIndexPrefix(1)), Value: value.AppendRow(nil, fields)})
	c.store.Write(kv.Pair{Key: []byte{kv.CatalogPrefix, 'v', 0, 0, 0, 0, 0, 0, 0, 1}, Value: []byte(`{"formatVersion":2,"active":{"id":1,
		"layout":{"tables":[{"definition":{"name":"items","primaryKey":["id"],"fields":[{"name":"id","validator":{"type":"integer"}},
			{"name":"value","validator":{"type":"any","go":{"decoder":"catalog_test.address"}}}]},
			"primaryId":1,"indexIds":[],"columns":["id","value"]}],"lastIndexId":1},
		"go":{"version":"1+00000000","tables":["items"],"functions":["items:put"],"signatures":[{"name":"items:put","isMutation":true,
			"arguments":{"type":"object","fields":[{"name":"Rows","validator":{"type":"array","element":{"type":"object","fields":[
				{"name":"id","validator":{"type":"integer"}},{"name":"value","validator":{"type":"any"}}]}}}]}}]}}}`)})
	require.NoError(c, c.store.ActivateCatalog(0, 1, 0, catalogtest.Timeout))
}

func TestAppWithOpaqueValidatorsOpensAndIsScannedByItsNextUpgrade(t *testing.T) {
	c := newCluster(t)
	c.writeOpaqueRelease(`{"town":"Gary"}`)
	node := c.mustDeployApp(newItemApp[typedItem[address]]("1", "id"), false)
	_, at, err := node.Find("items:put")
	require.NoError(t, err)
	current, err := node.GetSchema(at)
	require.NoError(t, err)
	imported := []value.Value{value.NewNumber(2), {Kind: value.Composite, Text: `{"depotId":"7","city":"Gary"}`}}
	require.ErrorContains(t, current.Tables[0].CheckFields(imported), `field "value.city"`)
	c.requireRefusedApp(newItemApp[typedItem[address]]("2", "id"), `field "value.depotId"`)
}

func TestFirstGoUpgradeRefusesAChangedType(t *testing.T) {
	for text, expected := range map[string]string{
		`{"depotId":"7","floor":300}`:   "int8", // when Floor was an int
		`{"depotId":"7","city":"Gary"}`: `unknown field "city"`,
	} {
		t.Run(expected, func(t *testing.T) {
			c := newCluster(t)
			c.writeOpaqueRelease(text)
			app := newItemApp[typedItem[address]]("2", "id")
			c.requireRefusedApp(app, expected)
			c.mustDeployUnchecked(app)
		})
	}
}

// commitHookedStore calls beforeCommit ahead of each commit.
type commitHookedStore struct {
	kv.Store
	beforeCommit func()
}

func (s commitHookedStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	s.beforeCommit()
	s.Store.StartCommit(transaction, timeout, done)
}

func TestServerThatIsStoppedWhileStorageDelaysItsRecordDoesNotActivateIt(t *testing.T) {
	c := newCluster(t)
	old := c.mustDeployApp(bundles["plain"], false)
	ctx, cancel := context.WithCancel(t.Context())
	node := catalogtest.Start(t, catalog.Config{GoApp: c.buildApp(bundles["plain2"]), Store: commitHookedStore{c.store, cancel}})
	node.Close()
	require.ErrorIs(t, node.DeployGoApp(ctx, false), context.Canceled)
	require.Equal(t, `"plain"`, old.MustCall(t, "items:version", ""))
}
