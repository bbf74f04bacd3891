package catalog_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

type email string

func (e *email) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return errors.New("the address is empty")
	}
	*e = email(strings.ToLower(string(text)))
	return nil
}

// removeExactTypes rewrites the newest record as a server of release 9c81c87 would have published it.
func (c *cluster) removeExactTypes() { c.removeRecordFields(`,"hasExactTypes":true`) }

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

func (c *cluster) registerLegacyEmailApp(keyField string, indexFields ...string) {
	goApp := c.buildApp(newItemApp[typedItem[email]]("1", keyField, indexFields...))
	require.NoError(c, c.startHookedNode(goApp, func(int) { c.removeExactTypes() }).RegisterGoApp(c.Context(), false))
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
				c := newCluster(t)
				c.registerLegacyEmailApp(fields[0], fields[1:]...)
				for id := range rowCount {
					c.writeEmailRow(id, fmt.Sprint(id, "@example.com"))
				}
				c.writeEmailRow(rowCount, "Bob@example.com")
				app := newItemApp[typedItem[email]](version, fields[0], fields[1:]...)
				c.requireRefusedApp(app, `"value":"Bob@example.com"`)
				c.requireRefusedApp(app, "must be stored as it decodes")
				c.writeEmailRow(rowCount, "") // refused by the unmarshaler, but readable
				c.mustRegisterApp(app, false)
			})
		}
	}
}

// legacyRecord has the fields by which a binary of release 9c81c87 decides whether it may start.
type legacyRecord struct {
	FormatVersion     int
	RetiredGoVersions []string
}

// readFormatVersion returns that of the current record. Servers of release 9c81c87 answer only under versions 1 and 2.
func (c *cluster) readFormatVersion() int { return c.readLegacyRecord().FormatVersion }

func (c *cluster) readLegacyRecord() (stored legacyRecord) {
	at, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(c, err)
	key := binary.BigEndian.AppendUint64([]byte{kv.CatalogPrefix, 'v'}, at.CatalogVersion)
	results, err := c.store.Read(at, []kv.ReadRange{{Span: kv.Span{Start: key}}}, catalogtest.Timeout)
	require.NoError(c, err)
	require.NoError(c, json.Unmarshal(results[0].Pairs[0].Value, &stored))
	return stored
}

func TestFirstGoUpgradeChecksEveryKeyThatAnOldServerCanWrite(t *testing.T) {
	for writeNumber, expected := range []string{"must be stored as it decodes", "", "", ""} {
		t.Run(fmt.Sprint("before activation ", writeNumber+1), func(t *testing.T) {
			c := newCluster(t)
			c.registerLegacyEmailApp("value")
			var node *catalogtest.Node
			node = c.startHookedNode(c.buildApp(newItemApp[typedItem[email]]("2", "value", "id")), func(activationNumber int) {
				if activationNumber != writeNumber+1 {
					return
				}
				if c.readFormatVersion() <= 2 {
					c.writeEmailRow(1, "Bob@example.com")
					return
				}
				_, err := node.GetSchema(c.store.GetNewestStamp())
				require.ErrorContains(t, err, "is checking the rows", "an import must wait too")
			})
			if err := node.RegisterGoApp(t.Context(), false); expected == "" {
				require.NoError(t, err)
				require.Zero(t, c.countKeys(kv.TablePrefix))
			} else {
				require.ErrorContains(t, err, expected)
			}
			require.Equal(t, 2, c.readFormatVersion())
		})
	}
}

func TestInterruptedFirstGoUpgradeResumesTheOldServers(t *testing.T) {
	for position, step := range []string{"first scan", "second scan", "backfill", "enforcement"} {
		t.Run(step, func(t *testing.T) {
			c := newCluster(t)
			c.registerLegacyEmailApp("value")
			app := newItemApp[typedItem[email]]("2", "value", "id")
			c.interruptUpgrade(app, position)
			require.Equal(t, 2, c.readFormatVersion())
			c.mustRegisterApp(app, false)
		})
	}
}

func TestKnownIssueOldBinaryCannotRollBackAKilledUpgrade(t *testing.T) {
	c := newCluster(t)
	c.registerLegacyEmailApp("value")
	killed := c.startHookedNode(c.buildApp(newItemApp[typedItem[email]]("2", "value", "id")), func(activationNumber int) {
		if activationNumber == 3 { // the end of the backfill
			runtime.Goexit()
		}
	})
	var registration sync.WaitGroup
	registration.Go(func() {
		t.Errorf("RegisterGoApp returned %v before activation 3", killed.RegisterGoApp(t.Context(), false))
	})
	registration.Wait()
	var violation error
	if formatVersion := c.readFormatVersion(); formatVersion > 2 {
		violation = fmt.Errorf("a rollback by release 9c81c87 cannot read the record of format version %d", formatVersion)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestVersionThatWasStoppedInTheFirstGoUpgradeCannotReplaceALaterOne(t *testing.T) {
	for position, step := range []string{"first scan", "second scan"} {
		t.Run(step, func(t *testing.T) {
			c := newCluster(t)
			c.registerLegacyEmailApp("value")
			stopped := newItemApp[typedItem[email]]("2", "value")
			c.interruptUpgrade(stopped, position)
			c.mustRegisterApp(newItemApp[typedItem[email]]("3", "value"), false)
			c.requireRefusedApp(stopped, "--rollback")
		})
	}
}

// deployOrderPattern matches fields that the record type of release 9c81c87 lacks.
const deployOrderPattern = `,"(go|typescript)StartTime":\d+|,"goStartVersion":"[^"]*"`

func TestDeployThroughAnOldServerKeepsARecordedVersion(t *testing.T) {
	c := newCluster(t)
	c.registerLegacyEmailApp("value")
	oldServer := c.startHookedNode(c.buildApp(newItemApp[typedItem[email]]("1", "value")), func(int) {
		c.removeRecordFields(deployOrderPattern)
	})
	stopped := newItemApp[typedItem[email]]("2", "value")
	c.interruptUpgrade(stopped, 0)
	require.NoError(t, c.deploy(oldServer, "empty"))
	c.mustRegisterApp(newItemApp[typedItem[email]]("3", "value"), false)
	c.requireRefusedApp(stopped, "--rollback")
}

// publishLegacyRecord activates a record with the given JSON fields, as a server of release 9c81c87 does.
func (c *cluster) publishLegacyRecord(fields string) {
	at, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(c, err)
	key := binary.BigEndian.AppendUint64([]byte{kv.CatalogPrefix, 'v'}, at.Timestamp)
	c.store.Write(kv.Pair{Key: key, Value: []byte(`{"formatVersion":2,` + fields + `}`)})
	require.NoError(c, c.store.ActivateCatalog(at.CatalogVersion, at.Timestamp, catalogtest.Timeout))
}

func TestStoppedVersionCannotReplaceALaterOneOfAnEarlierRelease(t *testing.T) {
	for name, fields := range map[string]string{
		"active":  `"active":{"id":2,"go":{"version":"3"}},"retiredGoVersions":["1"]`,
		"pending": `"active":{"id":1,"go":{"version":"1"}},"target":{"id":2,"go":{"version":"3"}}`,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.publishLegacyRecord(`"active":{"id":1,"go":{"version":"1"}}`)
			c.interruptUpgrade(&readset.App{Version: "2"}, 0)
			c.publishLegacyRecord(fields)
			c.interruptUpgrade(&readset.App{Version: "4"}, 0)
			c.requireRefusedApp(&readset.App{Version: "2"}, "has been replaced")
			c.mustRegisterApp(&readset.App{Version: "4"}, false)
		})
	}
}

func TestRefusedVersionDoesNotRetireAnEarlierOne(t *testing.T) {
	c := newCluster(t)
	active, delayed := c.buildApp(newItemApp[typedItem[email]]("1", "value")), c.buildApp(newItemApp[typedItem[email]]("2", "value"))
	active.StartTime, delayed.StartTime = time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)
	require.NoError(t, c.startHookedNode(active, func(int) { c.removeExactTypes() }).RegisterGoApp(t.Context(), false))
	c.writeEmailRow(1, "Bob@example.com")
	c.requireRefusedApp(newItemApp[typedItem[email]]("3", "value"), "must be stored as it decodes")
	c.writeEmailRow(1, "bob@example.com")
	require.NoError(t, c.startHookedNode(delayed, func(int) {}).RegisterGoApp(t.Context(), false))
}

func TestFirstGoUpgradeContinuesIfAnotherServerOfItsVersionIsStopped(t *testing.T) {
	c := newCluster(t)
	c.registerLegacyEmailApp("value")
	app := newItemApp[typedItem[email]]("2", "value", "id")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	stopped := c.startHookedNode(c.buildApp(app), func(int) {}) // before the upgrade, which its first maintenance could finish
	node := c.startHookedNode(c.buildApp(app), func(activationNumber int) {
		if activationNumber == 3 { // the target is pending
			require.ErrorIs(t, stopped.RegisterGoApp(ctx, false), context.Canceled)
			require.Equal(t, 2, c.readFormatVersion())
		}
	})
	require.NoError(t, node.RegisterGoApp(t.Context(), false))
	require.NoError(t, node.CheckReady())
}

func TestRestartOfARefusedServerKeepsThePauseOfAnother(t *testing.T) {
	for name, refusedVersion := range map[string]string{"another version": "2", "the same version without permission": "3"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.registerLegacyEmailApp("value", "id")
			refusedApp := newItemApp[typedItem[email]](refusedVersion, "value") // removes the index
			c.requireRefusedApp(refusedApp, "--allow-breaking")
			goApp := c.buildApp(newItemApp[typedItem[email]]("3", "value"))
			goApp.AllowsBreakingChanges = true
			formatVersion := 0
			node := c.startHookedNode(goApp, func(int) {
				if formatVersion == 0 && c.readFormatVersion() == 3 { // the proposal
					c.requireRefusedApp(refusedApp, "--allow-breaking")
					formatVersion = c.readFormatVersion()
				}
			})
			require.NoError(t, node.RegisterGoApp(t.Context(), false))
			require.Equal(t, 3, formatVersion)
		})
	}
}

// outageStore refuses the next failureCount requests for a stamp.
type outageStore struct {
	kv.Store
	failureCount atomic.Int32
}

func (s *outageStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	if s.failureCount.Add(-1) >= 0 {
		return kv.Stamp{}, kv.ErrUnavailable
	}
	return s.Store.GetFreshStamp(timeout)
}

func TestServerThatIsStoppedDuringAnOutageEndsItsPauseAfterwards(t *testing.T) {
	c := newCluster(t)
	c.registerLegacyEmailApp("value")
	ctx, cancel := context.WithCancel(t.Context())
	store := &outageStore{}
	activationCount := 0
	store.Store = hookedStore{c.store, func() {
		if activationCount++; activationCount == 1 { // the pause
			cancel()
			store.failureCount.Store(3)
		}
	}}
	node := catalogtest.Start(t, catalog.Config{Store: store, GoApp: c.buildApp(newItemApp[typedItem[email]]("2", "value"))})
	node.Close()
	require.ErrorIs(t, node.RegisterGoApp(ctx, false), context.Canceled)
	require.Equal(t, 2, c.readFormatVersion())
}

func TestFirstGoUpgradeThatItsSchemaRefusesPausesNoServer(t *testing.T) {
	type narrowerItem struct {
		ID    int8  `json:"id"`
		Value email `json:"value"`
	}
	c := newCluster(t)
	c.registerLegacyEmailApp("id", "value")
	c.writeEmailRow(1000, "bob@example.com")
	goApp := c.buildApp(newItemApp[narrowerItem]("2", "id", "value"))
	goApp.AllowsBreakingChanges = true
	node := c.startHookedNode(goApp, func(int) { require.Equal(t, 2, c.readFormatVersion()) })
	require.ErrorContains(t, node.RegisterGoApp(t.Context(), false), `field "id": expected an integer between -128 and 127`)
}

func TestServerOfAnEarlierReleaseCannotReadTheProgressOfAGoUpgrade(t *testing.T) {
	for position, step := range []string{"proposed", "enforced"} {
		t.Run(step, func(t *testing.T) {
			c := newCluster(t)
			c.mustRegisterApp(bundles["plain"], false)
			c.interruptUpgrade(bundles["indexed"], position+1)
			at, err := c.store.GetFreshStamp(catalogtest.Timeout)
			require.NoError(t, err)
			prefix := []byte{kv.CatalogPrefix, 'v'}
			results, err := c.store.Read(at, []kv.ReadRange{{Span: kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}}}, catalogtest.Timeout)
			require.NoError(t, err)
			progress := slices.DeleteFunc(results[0].Pairs, func(pair kv.Pair) bool { return len(pair.Key) == len(prefix)+8 })
			require.Len(t, progress, 1, "release 9c81c87 would start a backfill that has no progress")
			require.False(t, json.Valid(progress[0].Value))
		})
	}
}

func TestSecondGoUpgradeChecksRowsIfAnOldServerActivatedTheFirst(t *testing.T) {
	c := newCluster(t)
	c.registerLegacyEmailApp("id")
	c.writeEmailRow(1, "")
	node := c.startHookedNode(c.buildApp(newItemApp[typedItem[email]]("2", "id", "id")), func(activationNumber int) {
		if activationNumber <= 3 {
			c.removeExactTypes()
		}
	})
	require.NoError(t, node.RegisterGoApp(t.Context(), false))
	c.requireRefusedApp(newItemApp[typedItem[email]]("3", "id", "id"), "does not fit the Go type")
}

func TestUnchangedAppVersionReplacesTheServersOfAnEarlierRelease(t *testing.T) {
	const legacyVersion = `"1+70fe0cbe"` // what release 9c81c87 derives from this app
	c := newCluster(t)
	c.store.Write(kv.Pair{Key: []byte{kv.CatalogPrefix, 'v', 0, 0, 0, 0, 0, 0, 0, 1}, Value: []byte(`{"formatVersion":2,"active":{"id":1,"go":{"version":` + legacyVersion + `}}}`)})
	require.NoError(t, c.store.ActivateCatalog(0, 1, catalogtest.Timeout))
	node := c.startGoNode(&readset.App{Version: "1"})
	require.ErrorContains(t, node.CheckReady(), "the cluster runs Go app version "+legacyVersion)
	require.NoError(t, node.RegisterGoApp(t.Context(), false))
	require.NoError(t, node.CheckReady())
}
