package catalog_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

type email string

func (e *email) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return errors.New("the address is empty")
	}
	*e = email(strings.ToLower(string(text)))
	return nil
}

// removeExactTypes rewrites the newest record as a server of release 9c81c87 would have published it, with another full version.
func (c *cluster) removeExactTypes() { c.removeRecordFields(`,"hasExactTypes":true|\+[0-9a-f]{8}`) }

// removeRecordFields deletes each match of pattern from the JSON of the record that is about to be activated.
func (c *cluster) removeRecordFields(pattern string) {
	at, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(c, err)
	prefix := []byte{kv.CatalogPrefix, 'v'}
	span := kv.Span{Start: binary.BigEndian.AppendUint64(prefix, at.CatalogVersion+1), End: kv.GetPrefixEnd(prefix)}
	results, err := c.store.Read(at, []kv.ReadRange{{Span: span}}, catalogtest.Timeout)
	require.NoError(c, err)
	records := slices.DeleteFunc(results[0].Pairs, func(pair kv.Pair) bool { return len(pair.Key) != len(span.Start) })
	require.NotEmpty(c, records)
	stored := records[len(records)-1] // another server may have written one earlier
	c.store.Write(kv.Pair{Key: stored.Key, Value: regexp.MustCompile(pattern).ReplaceAll(stored.Value, nil)})
}

func (c *cluster) deployLegacyEmailApp(keyField string, indexFields ...string) {
	goApp := c.buildApp(newItemApp[typedItem[email]]("1", keyField, indexFields...))
	require.NoError(c, c.startHookedNode(goApp, func(int) { c.removeExactTypes() }).DeployGoApp(c.Context(), false))
}

// writeEmailRow bypasses the unmarshaler. The key of the row sorts by id, whatever the table's primary key.
func (c *cluster) writeEmailRow(id int, address string) {
	fields := []value.Value{value.NewNumber(float64(id)), value.NewString(address)}
	c.store.Write(kv.Pair{Key: fields[0].AppendKey(schema.GetIndexPrefix(1)), Value: value.AppendRow(nil, fields)})
}

func TestFirstGoUpgradeRefusesAKeyThatItsUnmarshalerChanges(t *testing.T) {
	const rowCount = 2100 // more than one batch
	for _, fields := range [][]string{{"value"}, {"id", "value"}} {
		for _, version := range []string{"1", "2"} {
			t.Run(fmt.Sprint(fields, version), func(t *testing.T) {
				c := newUnauditedCluster(t)
				c.deployLegacyEmailApp(fields[0], fields[1:]...)
				for id := range rowCount {
					c.writeEmailRow(id, fmt.Sprint(id, "@example.com"))
				}
				c.writeEmailRow(rowCount, "Bob@example.com")
				app := newItemApp[typedItem[email]](version, fields[0], fields[1:]...)
				c.requireRefusedApp(app, `"value":"Bob@example.com"`)
				c.requireRefusedApp(app, "must be stored as it decodes")
				c.writeEmailRow(rowCount, "") // refused by the unmarshaler, but readable
				c.mustDeployApp(app, false)
			})
		}
	}
}

func (c *cluster) mustDeployUnchecked(app *readset.App) *catalogtest.Node {
	node := c.startHookedNode(c.buildApp(app), func(int) {})
	version, err := node.GoApp.GetFullVersion()
	require.NoError(c, err)
	_, err = node.DeployGoVersion(c.Context(), version, catalog.DeployOptions{AllowsUnreadableRows: true})
	require.NoError(c, err)
	return node
}

func TestKeyThatRefusesTheFirstGoUpgradeCanBeCorrectedByTheNewVersion(t *testing.T) {
	c := newCluster(t)
	c.writeFormatVersion1Release()
	c.writeEmailRow(1, "Bob@example.com")
	app := newItemApp[typedItem[email]]("1", "id", "value")
	c.requireRefusedApp(app, "must be stored as it decodes")
	c.mustDeployUnchecked(app).MustCall(t, "items:put", `{"Rows":[{"id":1,"value":"Bob@example.com"}]}`)
	c.mustDeployApp(newItemApp[typedItem[email]]("2", "id", "value"), false)
}

func TestFirstGoUpgradeChecksAValueThatIsImportedAfterItsScan(t *testing.T) {
	c := newCluster(t)
	c.writeFormatVersion1Release()
	importer := c.startHookedNode(nil, func(int) {})
	node := c.startHookedNode(c.buildApp(newItemApp[typedItem[email]]("2", "id", "value")), func(activationNumber int) {
		if activationNumber != 2 {
			return
		}
		_, err := importer.Transactor.Transact(catalogtest.Timeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
			current, err := importer.GetSchema(at)
			require.NoError(t, err)
			session := table.Open(&function.Call{Snapshot: snapshot}, function.Mutation)
			require.NoError(t, session.Put(current.Tables[0], []value.Value{value.NewNumber(2), value.NewString("Bob@example.com")}))
			outcome, err := session.Finish(nil, nil)
			return outcome.Writes, err
		})
		require.NoError(t, err)
	})
	require.ErrorContains(t, node.DeployGoApp(t.Context(), false), "must be stored as it decodes")
}

func TestFirstGoUpgradeWaitsUntilNoOldServerCanRun(t *testing.T) {
	runWithVirtualClock(t, func(c *cluster) {
		c.store.SetClusterVersion(clusterversion.Initial)
		c.writeFormatVersion1Release()
		app := newItemApp[typedItem[string]]("2", "id")
		c.requireRefusedApp(app, "needs cluster version")
		time.AfterFunc(6*time.Second, func() { c.store.SetClusterVersion(clusterversion.Versioned) })
		c.mustDeployApp(app, false)
	})
}

func TestSecondGoUpgradeChecksRowsExactly(t *testing.T) {
	c := newCluster(t)
	c.deployLegacyEmailApp("id")
	c.writeEmailRow(1, "")
	c.mustDeployApp(newItemApp[typedItem[email]]("2", "id", "id"), false)
	c.requireRefusedApp(newItemApp[typedItem[email]]("3", "id", "id"), "does not fit the Go type")
}

func TestRecordOfAKilledPausedUpgradeOpens(t *testing.T) {
	c := newCluster(t)
	c.store.Write(kv.Pair{Key: []byte{kv.CatalogPrefix, 'v', 0, 0, 0, 0, 0, 0, 0, 1}, Value: []byte(
		`{"formatVersion":3,"unpausedFormatVersion":2,"pauseOwner":"2+0 --allow-breaking=false","active":{"id":1,"go":{"version":"1+0","signatures":[]}}}`)})
	require.NoError(t, c.store.ActivateCatalog(0, 1, 0, catalogtest.Timeout))
	_, err := c.startNode().Call("items:missing", "")
	require.ErrorContains(t, err, "does not exist")
	require.NoError(t, c.mustDeployApp(&readset.App{Version: "3"}, false).CheckReady())
}

func TestUnchangedAppVersionReplacesTheServersOfAnEarlierRelease(t *testing.T) {
	const legacyVersion = `"1+70fe0cbe"` // what release 9c81c87 derives from this app
	c := newCluster(t)
	c.store.Write(kv.Pair{Key: []byte{kv.CatalogPrefix, 'v', 0, 0, 0, 0, 0, 0, 0, 1}, Value: []byte(`{"formatVersion":2,"active":{"id":1,"go":{"version":` + legacyVersion + `}}}`)})
	require.NoError(t, c.store.ActivateCatalog(0, 1, 0, catalogtest.Timeout))
	node := c.startGoNode(&readset.App{Version: "1"})
	require.ErrorContains(t, node.CheckReady(), "the cluster runs Go app version "+legacyVersion)
	require.NoError(t, node.DeployGoApp(t.Context(), false))
	require.NoError(t, node.CheckReady())
}
