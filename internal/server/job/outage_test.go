package job_test

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/jobstore"
)

// timedDeploy declares one recurring job, or none if interval is 0. Both fields are in units of several hours.
type timedDeploy struct{ offset, interval int64 }

// fixedClockHost has a wall clock that stands at unixMicros, unless that is 0.
type fixedClockHost struct {
	host.Host
	unixMicros atomic.Int64
}

func (h *fixedClockHost) WallClock() time.Time {
	return time.UnixMicro(cmp.Or(h.unixMicros.Load(), time.Now().UnixMicro()))
}

// countRunsAfterDeploys makes deploys at past timestamps, the last one unit ago. It then starts the first runner, and returns
// the number of overdue runs.
func countRunsAfterDeploys(t *testing.T, isBundle bool, deploys []timedDeploy) int {
	t.Parallel()
	const origin = 60_000 // offset 0, in units since the epoch; a multiple of each interval
	unitMicros := time.Now().UnixMicro() / (origin + deploys[len(deploys)-1].offset + 1)
	storageHost := &fixedClockHost{Host: host.NewSystem()}
	storageHost.unixMicros.Store(origin * unitMicros)
	c, apps := &cluster{T: t, store: kvtest.NewStore(storageHost)}, make([]*catalog.GoApp, len(deploys))
	for index, deploy := range deploys {
		apps[index] = buildRecurringApp(t, index, time.Duration(deploy.interval*unitMicros)*time.Microsecond)
	}
	for index, deploy := range deploys {
		storageHost.unixMicros.Store((origin + deploy.offset) * unitMicros)
		c.startNode = func(store kv.Store) *catalogtest.Node {
			config := catalog.Config{Store: store, LoadBundle: func(bundle []byte) (catalog.Code, error) { return apps[bundle[0]], nil }}
			if !isBundle {
				config.GoApp = apps[index]
			}
			return catalogtest.Start(t, config)
		}
		c.Node = c.startNode(c.store)
		c.Close() // so that only the deploy advances its backfill
		if isBundle {
			_, err := c.Deploy(t.Context(), []byte{byte(index)}, catalog.DeployOptions{AllowsBreakingChanges: true})
			require.NoError(t, err)
		} else {
			require.NoError(t, c.DeployGoApp(t.Context(), true))
		}
	}
	storageHost.unixMicros.Store(0)
	c.startRunner()
	lastSchedule := fmt.Sprint("every ", time.Duration(deploys[len(deploys)-1].interval*unitMicros)*time.Microsecond)
	c.waitUntil(func() bool {
		stored := c.waitForJobs(jobstore.Recurring, 1)[0]
		return stored.Schedule == lastSchedule && stored.DueTime.After(time.Now())
	})
	c.waitForJobs(jobstore.Running, 0) // a leased run commits after the due time has advanced
	return c.countExecutions("tick")
}

// buildRecurringApp declares a job whose arguments depend on version, unless interval is 0.
// An odd version adds an index, so its deploy takes several catalog versions.
func buildRecurringApp(t *testing.T, version int, interval time.Duration) *catalog.GoApp {
	app := newApp()
	app.Version = fmt.Sprint(version)
	if table := readset.NewTable[execution](app, "indexed"); version%2 == 1 {
		table.NewIndex("byName", "name")
	}
	if interval > 0 {
		app.RunEvery("tick", interval, "jobs:execute", order{Name: "tick", DelayMillis: version})
	}
	built, err := app.Build()
	require.NoError(t, err)
	return built
}

func TestScheduleAppliesFromTheDeployThatIntroducedIt(t *testing.T) {
	for name, test := range map[string]struct {
		deploys       []timedDeploy
		expectedCount int
	}{
		"added before an occurrence":         {[]timedDeploy{{1, 10}, {11, 10}}, 1},
		"added before several occurrences":   {[]timedDeploy{{1, 10}, {31, 10}, {32, 10}}, 1},
		"added with a backfill":              {[]timedDeploy{{1, 0}, {2, 10}, {11, 10}}, 1},
		"changed before an occurrence":       {[]timedDeploy{{1, 60}, {2, 10}, {11, 10}}, 1},
		"added after an occurrence":          {[]timedDeploy{{1, 0}, {11, 10}, {12, 10}}, 0},
		"changed after an occurrence":        {[]timedDeploy{{1, 60}, {11, 10}, {12, 10}}, 0},
		"removed during an occurrence":       {[]timedDeploy{{1, 10}, {2, 0}, {11, 10}}, 0},
		"replaced during an occurrence":      {[]timedDeploy{{1, 10}, {2, 60}, {11, 10}}, 0},
		"changed after a missed occurrence":  {[]timedDeploy{{1, 10}, {11, 60}}, 1},
		"changed twice around an occurrence": {[]timedDeploy{{1, 60}, {2, 10}, {11, 60}}, 1},
	} {
		for _, isBundle := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s isBundle=%t", name, isBundle), func(t *testing.T) {
				require.Equal(t, test.expectedCount, countRunsAfterDeploys(t, isBundle, test.deploys))
			})
		}
	}
}

func TestRedeclaredJobRunsNoExtraOccurrence(t *testing.T) {
	t.Parallel()
	c := &cluster{T: t, store: kvtest.NewStore(host.NewSystem())}
	deployVersion := func(version int, interval time.Duration) {
		app := buildRecurringApp(t, version, interval)
		c.startNode = func(store kv.Store) *catalogtest.Node {
			return catalogtest.Start(t, catalog.Config{Store: store, GoApp: app})
		}
		c.Node = c.startNode(c.store)
		require.NoError(t, c.DeployGoApp(t.Context(), true))
	}
	deployVersion(0, 2*time.Second)
	stopRunner := c.startRunner()
	c.waitUntil(func() bool { return c.countExecutions("tick") > 0 })
	stopRunner()
	deployVersion(2, 0)
	c.waitUntil(func() bool { return time.Since(c.waitForJobs(jobstore.Recurring, 1)[0].DueTime) > 100*time.Millisecond })
	expectedCount := c.countExecutions("tick")

	deployVersion(4, 366*24*time.Hour)
	c.startRunner()
	c.waitUntil(func() bool { return c.waitForJobs(jobstore.Recurring, 1)[0].DueTime.After(time.Now()) })
	c.waitForJobs(jobstore.Running, 0)
	require.Equal(t, expectedCount, c.countExecutions("tick"), "the job was removed at the time of the last occurrence")
}
