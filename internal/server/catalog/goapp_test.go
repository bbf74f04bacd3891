package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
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
	"github.com/readset/readset/internal/testing/knownissue"
)

// registerApp starts a node without background maintenance, so that only registrations advance a change.
func (c *cluster) registerApp(app *readset.App, allowRollback bool) (*catalogtest.Node, error) {
	node := c.startHookedNode(c.buildApp(app), func(int) {})
	return node, node.RegisterGoApp(c.Context(), allowRollback)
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

func (c *cluster) mustRegisterApp(app *readset.App, allowRollback bool) *catalogtest.Node {
	node, err := c.registerApp(app, allowRollback)
	require.NoError(c, err)
	return node
}

func (c *cluster) requireRefusedApp(app *readset.App, expected string) {
	_, err := c.registerApp(app, false)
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
	require.ErrorIs(c, node.RegisterGoApp(ctx, false), context.Canceled)
}

func TestRollbackCancelsAPendingUpgrade(t *testing.T) {
	c := newCluster(t)
	c.mustRegisterApp(bundles["plain"], false)
	c.interruptUpgrade(bundles["indexed"], 1)
	for _, isRollback := range []bool{false, true} {
		c.mustRegisterApp(bundles["plain"], isRollback)
		current, err := catalog.ReadSchema(c.store)
		require.NoError(t, err)
		require.Equal(t, isRollback, current.Tables[0].Change == nil)
	}
	c.requireRefusedApp(bundles["indexed"], "--rollback")
}

func TestOnlyAServerOfTheNewGoVersionActivatesIt(t *testing.T) {
	c := newCluster(t)
	old := c.mustRegisterApp(bundles["plain"], false)
	c.interruptUpgrade(bundles["indexed"], 2)
	c.startGoNode(bundles["plain"])
	time.Sleep(500 * time.Millisecond) // for its first round of maintenance
	require.Equal(t, `"plain"`, old.MustCall(t, "items:version", ""))
	require.Equal(t, `"indexed"`, c.mustRegisterApp(bundles["indexed"], false).MustCall(t, "items:version", ""))
}

func TestServerThatCannotServeDoesNotActivateAPendingGoVersion(t *testing.T) {
	c := newCluster(t)
	old := c.mustRegisterApp(bundles["plain"], false)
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

func TestVersionThatWaitedToServeCannotReplaceALaterOne(t *testing.T) {
	c := newCluster(t)
	c.mustRegisterApp(bundles["plain"], false)
	ctx, cancel := context.WithCancel(t.Context())
	checkCount := 0
	waiting := catalogtest.Start(t, catalog.Config{Store: c.store, GoApp: c.buildApp(bundles["indexed"]), CheckServing: func() error {
		if checkCount++; checkCount == 2 {
			cancel()
		}
		return errors.New("no keys")
	}})
	waiting.Close()
	require.ErrorIs(t, waiting.RegisterGoApp(ctx, false), context.Canceled)
	c.mustRegisterApp(bundles["plain2"], false)
	c.requireRefusedApp(bundles["indexed"], "--rollback")
}

func TestBinaryThatCannotRunTypeScriptIsRefusedBesideABundle(t *testing.T) {
	c := newCluster(t)
	registerVersion := func(version string) error {
		config := catalog.Config{Store: c.store, GoApp: c.buildApp(&readset.App{Version: version}), LoadBundle: loadBundle, EngineErr: errors.New("another libc")}
		return catalogtest.Start(t, config).RegisterGoApp(t.Context(), false)
	}
	require.NoError(t, registerVersion("1"))
	require.NoError(t, c.deploy(c.mustRegisterApp(&readset.App{Version: "2"}, false), "plain"))
	for _, version := range []string{"2", "3"} {
		require.ErrorContains(t, registerVersion(version), "the TypeScript functions: another libc")
	}
	c.mustRegisterApp(&readset.App{Version: "2"}, false)
}

func TestBinaryThatCannotRunTypeScriptIsRefusedBesideABundleWithoutFunctions(t *testing.T) {
	c := newCluster(t)
	code := c.buildApp(newTableApp[item]("id", nil))
	loadSchema := func([]byte) (catalog.Code, error) { return code, nil }
	require.NoError(t, c.deploy(catalogtest.Start(t, catalog.Config{Store: c.store, LoadBundle: loadSchema}), "schema"))
	config := catalog.Config{Store: c.store, GoApp: c.buildApp(&readset.App{Version: "1"}), LoadBundle: loadSchema, EngineErr: errors.New("another libc")}
	require.ErrorContains(t, catalogtest.Start(t, config).RegisterGoApp(t.Context(), false), "would stop the recurring jobs")
}

func TestKnownIssueVersionThatNeverReachedStorageReplacesALaterOne(t *testing.T) {
	c := newCluster(t)
	c.mustRegisterApp(&readset.App{Version: "1"}, false)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	store := &outageStore{Store: c.store}
	stopped := catalogtest.Start(t, catalog.Config{Store: store, GoApp: c.buildApp(&readset.App{Version: "2"})})
	stopped.Close()
	store.failureCount.Store(math.MaxInt32)
	require.ErrorIs(t, stopped.RegisterGoApp(ctx, false), context.Canceled)
	c.mustRegisterApp(&readset.App{Version: "3"}, false)
	knownissue.ExpectFailure(t, c.checkRestartIsRefused(&readset.App{Version: "2"}))
}

// checkRestartIsRefused returns an error if app, which a later version has replaced, becomes current without --rollback.
func (c *cluster) checkRestartIsRefused(app *readset.App) error {
	_, err := c.registerApp(app, false)
	if err == nil {
		return fmt.Errorf("the restart of version %s replaced a later version", app.Version)
	}
	require.ErrorContains(c, err, "--rollback")
	return nil
}

func TestVersionThatEndedWhileLoadingTheBundleCannotReplaceALaterOne(t *testing.T) {
	c := newCluster(t)
	deployer := c.mustRegisterApp(&readset.App{Version: "1"}, false)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	app := &readset.App{Version: "2"}
	stopped := catalogtest.Start(t, catalog.Config{Store: c.store, GoApp: c.buildApp(app), LoadBundle: func(bundle []byte) (catalog.Code, error) {
		cancel()
		return loadBundle(bundle)
	}})
	stopped.Close() // before the deploy, so that only RegisterGoApp loads the bundle
	require.NoError(t, c.deploy(deployer, "plain"))
	require.NoError(t, ctx.Err())
	require.ErrorIs(t, stopped.RegisterGoApp(ctx, false), context.Canceled)
	c.mustRegisterApp(&readset.App{Version: "3"}, false)
	c.requireRefusedApp(app, "--rollback")
}

func TestVersionThatIsRecordedDuringALaterProposalCannotReplaceIt(t *testing.T) {
	c := newCluster(t)
	active, delayed := c.buildApp(bundles["plain"]), c.buildApp(bundles["integer"])
	active.StartTime, delayed.StartTime = time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)
	require.NoError(t, c.startHookedNode(active, func(int) {}).RegisterGoApp(t.Context(), false))
	later := c.startHookedNode(c.buildApp(bundles["plain2"]), func(activationNumber int) {
		if activationNumber == 1 {
			require.ErrorContains(t, c.startHookedNode(delayed, func(int) {}).RegisterGoApp(t.Context(), false), "--allow-breaking")
		}
	})
	require.NoError(t, later.RegisterGoApp(t.Context(), false))
	c.requireRefusedApp(bundles["integer"], "has been replaced")
}

func TestRefusedVersionStartsAfterAnEarlierOneBecameActive(t *testing.T) {
	for name, isRollback := range map[string]bool{"upgrade": false, "rollback": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			active, delayed := c.buildApp(bundles["plain"]), c.buildApp(bundles["plain2"])
			active.StartTime, delayed.StartTime = time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)
			require.NoError(t, c.startHookedNode(active, func(int) {}).RegisterGoApp(t.Context(), false))
			c.requireRefusedApp(bundles["integer"], "--allow-breaking")
			require.NoError(t, c.startHookedNode(delayed, func(int) {}).RegisterGoApp(t.Context(), isRollback))
			allowed := c.buildApp(bundles["integer"])
			allowed.AllowsBreakingChanges = true
			require.NoError(t, c.startHookedNode(allowed, func(int) {}).RegisterGoApp(t.Context(), false))
		})
	}
}

func TestVersionThatNeverRanCannotReplaceALaterOne(t *testing.T) {
	c := newCluster(t)
	old := c.mustRegisterApp(bundles["plain"], false)
	old.MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":1,"note":"`+strings.Repeat("x", 5000)+`"}]}`)
	violated := newItemApp[struct {
		itemWithoutNote
		Note *string `json:"note"`
	}]("violated", "id", "note")
	c.requireRefusedApp(violated, "the schema is refused")
	c.requireRefusedApp(bundles["integer"], "--allow-breaking")
	c.interruptUpgrade(bundles["indexed"], 1)
	c.mustRegisterApp(bundles["plain2"], false).MustCall(t, "items:delete", `{"id":1}`)
	for _, app := range []*readset.App{violated, bundles["integer"], bundles["indexed"]} {
		c.requireRefusedApp(app, "--rollback")
	}
	c.mustRegisterApp(bundles["indexed"], true)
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
	c.mustRegisterApp(newTableApp[item]("id", map[string]string{"sorted": "rate", "added": "id"}), false)
	c.requireRefusedApp(newTableApp[item]("rate", byRate), "another primary key")
	c.requireRefusedApp(newTableApp[item]("id", byID), "index items.sorted on other fields")
	c.mustRegisterApp(newTableApp[item]("id", nil), true)
	_, err := c.registerApp(newTableApp[item]("id", byID), true)
	require.ErrorContains(t, err, "index items.sorted on other fields", "neither in two steps, nor with permission")
}

func TestNarrowerGoArgumentIsBreaking(t *testing.T) {
	c := newCluster(t)
	c.mustRegisterApp(newItemApp[typedItem[int32]]("1", "id"), false)
	c.requireRefusedApp(newItemApp[typedItem[int16]]("1", "id"), `argument "Rows" of function items:put: gets a narrower type`)
	c.mustRegisterApp(newItemApp[typedItem[int]]("1", "id"), false)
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
	old := c.mustRegisterApp(newItemApp[typedItem[status]]("1", "id"), false)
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
		}).RegisterGoApp(t.Context(), false)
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
	old := c.mustRegisterApp(app, false)
	c.interruptUpgrade(newItemApp[typedItem[status]]("2", "id"), 2)
	require.ErrorContains(t, putStatus(old, "void"), "unavailable")
	c.startGoNode(app)
	c.waitUntil(func() bool { return putStatus(old, "void") == nil })
	require.ErrorContains(t, c.startStricterNode(func(int) {}).RegisterGoApp(t.Context(), false), "unknown status")
}

func TestNarrowerSchemaOfADeadGoVersionStopsBeingEnforced(t *testing.T) {
	c := newCluster(t)
	app := newItemApp[typedItem[int]]("1", "id")
	old := c.mustRegisterApp(app, false)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	narrower := c.buildApp(newItemApp[typedItem[int16]]("2", "id"))
	narrower.AllowsBreakingChanges = true
	require.ErrorIs(t, c.startHookedNode(narrower, func(activationNumber int) {
		if activationNumber == 2 {
			cancel()
		}
	}).RegisterGoApp(ctx, false), context.Canceled)
	putLargeValue := func() error {
		_, err := old.Call("items:put", `{"Rows":[{"id":1,"value":40000}]}`)
		return err
	}
	require.ErrorContains(t, putLargeValue(), "under the schema that is being deployed")
	c.startGoNode(app)
	c.waitUntil(func() bool { return putLargeValue() == nil })
	require.ErrorContains(t, c.startHookedNode(narrower, func(int) {}).RegisterGoApp(t.Context(), false), "32767")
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
	require.NoError(c, c.store.ActivateCatalog(0, 1, catalogtest.Timeout))
}

func TestAppWithOpaqueValidatorsOpensAndIsScannedByItsNextUpgrade(t *testing.T) {
	c := newCluster(t)
	c.writeOpaqueRelease(`{"town":"Gary"}`)
	node := c.mustRegisterApp(newItemApp[typedItem[address]]("1", "id"), false)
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
			goApp := c.buildApp(app)
			goApp.AllowsBreakingChanges = true
			require.NoError(t, c.startHookedNode(goApp, func(int) {}).RegisterGoApp(t.Context(), false))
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
	old := c.mustRegisterApp(bundles["plain"], false)
	ctx, cancel := context.WithCancel(t.Context())
	node := catalogtest.Start(t, catalog.Config{GoApp: c.buildApp(bundles["plain2"]), Store: commitHookedStore{c.store, cancel}})
	node.Close()
	require.ErrorIs(t, node.RegisterGoApp(ctx, false), context.Canceled)
	require.Equal(t, `"plain"`, old.MustCall(t, "items:version", ""))
}
