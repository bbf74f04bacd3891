package catalog_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/testing/knownissue"
)

func TestRefusedRollbackKeepsTheOrderOfVersions(t *testing.T) {
	c := newCluster(t)
	c.registerLegacyEmailApp("value")
	c.writeEmailRow(1, "Bob@example.com")
	earlier, later := newItemApp[typedItem[email]]("2", "value"), newItemApp[typedItem[email]]("3", "value")
	c.requireRefusedApp(earlier, "must be stored as it decodes")
	c.requireRefusedApp(later, "must be stored as it decodes")
	_, err := c.registerApp(earlier, true)
	require.ErrorContains(t, err, "must be stored as it decodes")
	c.writeEmailRow(1, "bob@example.com")
	c.mustRegisterApp(later, false)
	c.requireRefusedApp(earlier, "has been replaced")
}

func TestVersionStaysReplacedAfterTheRecordDropsIt(t *testing.T) {
	const upgradeCount = 205 // the record lists 202 retired versions
	c := newCluster(t)
	for index := range upgradeCount + 1 {
		c.mustRegisterApp(&readset.App{Version: fmt.Sprint(index)}, false)
	}
	for index := range upgradeCount {
		c.requireRefusedApp(&readset.App{Version: fmt.Sprint(index)}, "has been replaced")
	}
	for _, version := range []string{"0", "102"} { // only the first is still in the record
		c.mustRegisterApp(&readset.App{Version: version}, true)
		require.NoError(t, c.mustRegisterApp(&readset.App{Version: version}, false).CheckReady())
	}
}

// publishLegacyUpgrades publishes the record of release 9c81c87 after upgradeCount upgrades from version "old0".
func (c *cluster) publishLegacyUpgrades(upgradeCount int) {
	var retired []string
	for index := max(0, upgradeCount-100); index < upgradeCount; index++ {
		retired = append(retired, fmt.Sprintf(`"old%d"`, index))
	}
	c.publishLegacyRecord(fmt.Sprintf(`"active":{"id":1,"go":{"version":"old%d"}},"retiredGoVersions":[%s]`, upgradeCount, strings.Join(retired, ",")))
}

// checkLegacyBinaryIsRefused returns an error if a binary of release 9c81c87 would make version current without --rollback.
func (c *cluster) checkLegacyBinaryIsRefused(version string) error {
	if stored := c.readLegacyRecord(); stored.FormatVersion <= 2 && !slices.Contains(stored.RetiredGoVersions, version) {
		return fmt.Errorf("the record does not list the replaced version %q", version)
	}
	return nil
}

func TestRecordKeepsTheReplacedVersionsOfAnEarlierRelease(t *testing.T) {
	c := newCluster(t)
	c.publishLegacyUpgrades(100)
	for index := range 105 {
		c.mustRegisterApp(&readset.App{Version: fmt.Sprint(index)}, false)
	}
	for index := range 101 {
		require.NoError(t, c.checkLegacyBinaryIsRefused(fmt.Sprint("old", index)))
	}
	require.Len(t, c.readLegacyRecord().RetiredGoVersions, 202)
}

func TestKnownIssueVersionThatAnOldReleaseDroppedCountsAsNew(t *testing.T) {
	c := newCluster(t)
	c.publishLegacyUpgrades(101)
	c.mustRegisterApp(&readset.App{Version: "1"}, false)
	knownissue.ExpectFailure(t, c.checkLegacyBinaryIsRefused("old0"))
}

func TestRollbackInTheFirstGoUpgradeContinuesIfAnotherServerIsStopped(t *testing.T) {
	for name, hasJoined := range map[string]bool{"before it joins": false, "after it joins": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.registerLegacyEmailApp("value")
			app := newItemApp[typedItem[email]]("2", "value", "id")
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if !hasJoined {
				cancel()
			}
			stopped := c.startHookedNode(c.buildApp(app), func(int) { cancel() })
			node := c.startHookedNode(c.buildApp(app), func(activationNumber int) {
				if activationNumber == 3 { // the target is pending
					require.ErrorIs(t, stopped.RegisterGoApp(ctx, true), context.Canceled)
					require.Equal(t, 2, c.readFormatVersion())
				}
			})
			require.NoError(t, node.RegisterGoApp(t.Context(), true))
			require.NoError(t, node.CheckReady())
		})
	}
}

func TestKnownIssueWithdrawnRollbackExitsAfterAnOldDeploy(t *testing.T) {
	c := newCluster(t)
	c.registerLegacyEmailApp("value")
	app := newItemApp[typedItem[email]]("2", "value", "id")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// The record without the target loses the fields that a deploy through a server of 9c81c87 omits.
	stopped := c.startHookedNode(c.buildApp(app), func(int) { c.removeRecordFields(deployOrderPattern) })
	node := c.startHookedNode(c.buildApp(app), func(activationNumber int) {
		if activationNumber == 3 { // the target is pending
			require.ErrorIs(t, stopped.RegisterGoApp(ctx, true), context.Canceled)
		}
	})
	violation := node.RegisterGoApp(t.Context(), true)
	knownissue.ExpectFailure(t, violation)
	require.ErrorContains(t, violation, "a later deploy replaced this one")
}

func TestRollbackByAnEarlierReleaseReplacesAStoppedVersion(t *testing.T) {
	c := newCluster(t)
	c.publishLegacyRecord(`"active":{"id":1,"go":{"version":"1"}},"retiredGoVersions":["0"]`)
	c.interruptUpgrade(&readset.App{Version: "2"}, 0)
	c.publishLegacyRecord(`"active":{"id":3,"go":{"version":"1"}},"retiredGoVersions":["0","3"]`)
	c.interruptUpgrade(&readset.App{Version: "4"}, 0)
	c.requireRefusedApp(&readset.App{Version: "2"}, "has been replaced")
	c.mustRegisterApp(&readset.App{Version: "4"}, false)
}

func TestRollbackThatJoinsAnUpgradeRetiresEarlierVersions(t *testing.T) {
	c := newCluster(t)
	c.mustRegisterApp(bundles["plain"], false)
	oldServer := c.startHookedNode(c.buildApp(bundles["plain"]), func(int) { c.removeRecordFields(deployOrderPattern) })
	c.interruptUpgrade(bundles["indexed"], 1)
	c.interruptUpgrade(bundles["plain2"], 0)
	require.NoError(t, c.startIdleNode(c.buildApp(bundles["indexed"]), func() {}).RegisterGoApp(t.Context(), true))
	require.NoError(t, c.deploy(oldServer, "empty"))
	c.requireRefusedApp(bundles["plain2"], "has been replaced")
}

// deployThroughOldServer deploys a bundle as a server of release 9c81c87 does, which omits the fields that it does not know.
func (c *cluster) deployThroughOldServer(activeApp *readset.App) {
	oldServer := c.startHookedNode(c.buildApp(activeApp), func(int) {
		c.removeRecordFields(deployOrderPattern)
		c.removeExactTypes()
	})
	require.NoError(c, c.deploy(oldServer, "empty"))
}

func TestCancelledRollbackIsNotProposedAgain(t *testing.T) {
	c := newCluster(t)
	earlier, later := newItemApp[typedItem[email]]("2", "value", "id"), newItemApp[typedItem[email]]("3", "value")
	c.mustRegisterApp(later, false)
	rollBack := c.prepareRollbackBeforeOutage(later)
	store := &delayedReplyStore{Store: c.store, afterActivation: func() { // the target is pending
		rollBack()
		c.deployThroughOldServer(later)
	}}
	delayed := catalogtest.Start(t, catalog.Config{GoApp: c.buildApp(earlier), LoadBundle: loadBundle, Store: store})
	delayed.Close()
	require.ErrorContains(t, delayed.RegisterGoApp(t.Context(), true), "a later deploy replaced this one")
}

// prepareRollbackBeforeOutage returns a function that registers app with --rollback. Storage fails after its first activation.
func (c *cluster) prepareRollbackBeforeOutage(app *readset.App) func() {
	store := &outageStore{}
	store.Store = hookedStore{c.store, func() { store.failureCount.Store(math.MaxInt32) }}
	node := catalogtest.Start(c, catalog.Config{GoApp: c.buildApp(app), Store: store})
	node.Close()
	return func() { require.NoError(c, node.RegisterGoApp(c.Context(), true)) }
}

// delayedReplyStore calls afterActivation between its first activation and the reply.
type delayedReplyStore struct {
	kv.Store
	afterActivation func()
	once            sync.Once
}

func (s *delayedReplyStore) ActivateCatalog(expectedVersion, version uint64, timeout time.Duration) error {
	defer s.once.Do(s.afterActivation)
	return s.Store.ActivateCatalog(expectedVersion, version, timeout)
}

// registerDelayedRollback registers app with --rollback, and calls beforeProposal once its start time is set.
func (c *cluster) registerDelayedRollback(app *readset.App, beforeProposal func()) error {
	var once sync.Once
	node := catalogtest.Start(c, catalog.Config{GoApp: c.buildApp(app), LoadBundle: loadBundle, Store: c.store, CheckServing: func() error {
		once.Do(beforeProposal)
		return nil
	}})
	node.Close()
	return node.RegisterGoApp(c.Context(), true)
}

func TestDelayedRollbackCannotReplaceALaterVersionOfAnEarlierRelease(t *testing.T) {
	c := newCluster(t)
	c.publishLegacyRecord(`"active":{"id":1,"go":{"version":"1"}}`)
	c.interruptUpgrade(&readset.App{Version: "2"}, 0)
	err := c.registerDelayedRollback(&readset.App{Version: "2"}, func() {
		c.publishLegacyRecord(`"active":{"id":2,"go":{"version":"3"}},"retiredGoVersions":["1"]`)
		c.interruptUpgrade(&readset.App{Version: "4"}, 0) // stores a start for version 3
	})
	require.ErrorContains(t, err, "a later deploy replaced this one")
	c.mustRegisterApp(&readset.App{Version: "2"}, true)
}

func TestDelayedRollbackCannotReplaceALaterRollback(t *testing.T) {
	c := newCluster(t)
	earlier, later := &readset.App{Version: "2"}, &readset.App{Version: "3"}
	c.mustRegisterApp(earlier, false)
	c.mustRegisterApp(later, false)
	err := c.registerDelayedRollback(earlier, func() {
		c.mustRegisterApp(later, true)
		c.deployThroughOldServer(later)
	})
	require.ErrorContains(t, err, "a later deploy replaced this one")
}

func TestKnownIssueOldServerDropsTheStartOfAnInterruptedRollback(t *testing.T) {
	c := newCluster(t)
	earlier, later := &readset.App{Version: "2"}, &readset.App{Version: "3"}
	c.mustRegisterApp(earlier, false)
	c.mustRegisterApp(later, false)
	err := c.registerDelayedRollback(earlier, func() {
		c.prepareRollbackBeforeOutage(later)()
		c.deployThroughOldServer(later)
	})
	var violation error
	if err == nil {
		violation = errors.New("the rollback to version 2 replaced the later rollback to version 3")
	} else {
		require.ErrorContains(t, err, "a later deploy replaced this one")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueDelayedFirstWriteReplacesALaterOldVersion(t *testing.T) {
	c := newCluster(t)
	c.publishLegacyRecord(`"active":{"id":1,"go":{"version":"1"}}`)
	delayed := c.buildApp(&readset.App{Version: "2"})
	isDeployed := false
	store := &delayedReadStore{Store: c.store, beforeRead: sync.OnceFunc(func() {
		at, err := c.store.GetFreshStamp(catalogtest.Timeout)
		require.NoError(t, err)
		c.publishLegacyRecord(fmt.Sprintf(`"active":{"id":%d,"go":{"version":"3"}},"retiredGoVersions":["1"]`, at.Timestamp))
		isDeployed = true
	})}
	node := catalogtest.Start(t, catalog.Config{GoApp: delayed, Store: store})
	node.Close()
	var violation error
	if err := node.RegisterGoApp(t.Context(), false); err == nil {
		violation = errors.New("version 2 replaced version 3, which started later")
	} else {
		require.ErrorContains(t, err, "replaced")
	}
	require.True(t, isDeployed)
	knownissue.ExpectFailure(t, violation)
}

// delayedReadStore calls beforeRead before each read of the start times of the Go versions.
type delayedReadStore struct {
	kv.Store
	beforeRead func()
}

func (s *delayedReadStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if bytes.Equal(ranges[0].Span.Start, []byte{kv.CatalogPrefix, 'g'}) {
		s.beforeRead()
	}
	return s.Store.Read(at, ranges, timeout)
}

func TestDelayedServerOfTheActiveVersionStartsAfterATypeScriptDeploy(t *testing.T) {
	c := newCluster(t)
	c.mustRegisterApp(bundles["plain"], false)
	store := &delayedReplyStore{Store: c.store, afterActivation: func() { // the target is pending
		require.NoError(t, c.deploy(c.mustRegisterApp(bundles["indexed"], false), "empty"))
	}}
	delayed := catalogtest.Start(t, catalog.Config{GoApp: c.buildApp(bundles["indexed"]), LoadBundle: loadBundle, Store: store})
	delayed.Close()
	require.NoError(t, delayed.RegisterGoApp(t.Context(), false))
}

// Release a97cea8 wrote format version 1, and cannot connect to upgraded storage to correct the row.
func TestKnownIssueRefusedUpgradeOfFormatVersion1LeavesNoServer(t *testing.T) {
	c := newCluster(t)
	c.writeFormatVersion1Release()
	c.writeEmailRow(1, "Bob@example.com")
	_, err := c.registerApp(newItemApp[typedItem[email]]("1", "id", "value"), true)
	if err != nil {
		require.ErrorContains(t, err, "must be stored as it decodes")
	}
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueTwoOldRollbacksDoNotReplaceAStoppedVersion(t *testing.T) {
	c := newCluster(t)
	c.publishLegacyRecord(`"active":{"id":1,"go":{"version":"1"}},"retiredGoVersions":["0"]`)
	c.interruptUpgrade(&readset.App{Version: "2"}, 0)
	c.publishLegacyRecord(`"active":{"id":2,"go":{"version":"0"}},"retiredGoVersions":["1"]`)
	c.publishLegacyRecord(`"active":{"id":3,"go":{"version":"1"}},"retiredGoVersions":["0"]`)
	knownissue.ExpectFailure(t, c.checkRestartIsRefused(&readset.App{Version: "2"}))
}

// TestRandomStartsFollowTheOrderOfVersions compares sequential starts with a model of the rule in history.go.
func TestRandomStartsFollowTheOrderOfVersions(t *testing.T) {
	const (
		stopsBeforeProposal = iota
		stopsAfterProposal
		completes
		outcomeCount
	)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newCluster(t)
			random := rand.New(rand.NewPCG(seed, 0))
			newApp := func(version int) *readset.App {
				app := newTableApp[item]("id", map[string]string{fmt.Sprint("index", version): "rate"}) // each upgrade has a backfill
				app.Version = fmt.Sprint(version)
				return app
			}
			activeVersion, activeNode := 0, c.mustRegisterApp(newApp(0), false)
			startSteps, isReplaced := map[int]int{0: -1}, map[int]bool{}
			for step := range 40 {
				version, isRollback, outcome := step/4+random.IntN(3), random.IntN(3) == 0, random.IntN(outcomeCount)
				if _, hasStarted := startSteps[version]; !hasStarted && seed%2 == 0 {
					outcome = stopsBeforeProposal // so that several versions are neither accepted nor replaced
				}
				t.Logf("step %d: version=%d isRollback=%t outcome=%d", step, version, isRollback, outcome)
				ctx, cancel := context.WithCancel(t.Context())
				if outcome == stopsBeforeProposal {
					cancel()
				}
				goApp := c.buildApp(newApp(version))
				goApp.AllowsBreakingChanges = true
				node := c.startIdleNode(goApp, func() {
					if outcome == stopsAfterProposal {
						cancel()
					}
				})
				err := node.RegisterGoApp(ctx, isRollback)
				cancel()

				if _, hasStarted := startSteps[version]; !hasStarted {
					startSteps[version] = step
				}
				switch {
				case !isRollback && version == activeVersion:
					require.NoError(t, err)
				case !isRollback && isReplaced[version]:
					require.ErrorContains(t, err, "has been replaced")
				case outcome == stopsBeforeProposal:
					require.ErrorIs(t, err, context.Canceled)
				default:
					if isRollback {
						startSteps[version] = step
					}
					for other, startStep := range startSteps {
						isReplaced[other] = isReplaced[other] || startStep < startSteps[version]
					}
					if outcome == completes || err == nil {
						require.NoError(t, err)
						activeVersion, activeNode = version, node
					} else {
						require.ErrorIs(t, err, context.Canceled)
					}
				}
				_, err = activeNode.GetSchema(c.store.GetNewestStamp()) // loads the current record
				require.NoError(t, err)
				require.NoError(t, activeNode.CheckReady())
			}
		})
	}
}

// startIdleNode is like startHookedNode, but its first maintenance cannot advance a pending change.
func (c *cluster) startIdleNode(goApp *catalog.GoApp, beforeActivation func()) *catalogtest.Node {
	store := &outageStore{Store: hookedStore{c.store, beforeActivation}}
	store.failureCount.Store(math.MaxInt32)
	node := catalogtest.Start(c, catalog.Config{GoApp: goApp, Store: store})
	node.Close()
	store.failureCount.Store(0)
	return node
}
