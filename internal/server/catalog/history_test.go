package catalog_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/knownissue"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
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
	const upgradeCount = 105 // the record lists 100 retired versions
	c := newCluster(t)
	for index := range upgradeCount + 1 {
		c.mustRegisterApp(&readset.App{Version: fmt.Sprint(index)}, false)
	}
	for index := range upgradeCount {
		c.requireRefusedApp(&readset.App{Version: fmt.Sprint(index)}, "has been replaced")
	}
	first := &readset.App{Version: "0"}
	c.mustRegisterApp(first, true)
	require.NoError(t, c.mustRegisterApp(first, false).CheckReady())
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
