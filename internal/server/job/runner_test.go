package job_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
)

type execution struct {
	Name    string `json:"name"`
	IsEarly bool   `json:"isEarly"`
}

type order struct {
	Name        string `json:"name"`
	DelayMillis int    `json:"delayMillis,omitempty"`
	DueMillis   int64  `json:"dueMillis,omitempty"`
	Count       int    `json:"count,omitempty"` // of copies, beyond the first
	Fails       string `json:"fails,omitempty"` // the function that returns an error
}

func newApp() *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	executions := readset.NewTable[execution](app, "executions") // a repeated run adds a row
	blockers := readset.NewTable[execution](app, "blockers", "name")
	readset.InternalMutation(app, "jobs:execute", func(ctx *readset.MutationContext, o order) (bool, error) {
		err := executions.Insert(ctx, &execution{Name: o.Name, IsEarly: ctx.Now().UnixMilli() < o.DueMillis})
		if o.Name == "blocked" {
			_, err = blockers.Get(ctx, o.Name)
		}
		if o.Fails == "execute" {
			if repair, _ := blockers.Get(ctx, "repair"); repair == nil {
				err = readset.NewError("no truck", []int{7})
			}
		}
		return true, err
	})
	readset.Mutation(app, "jobs:schedule", func(ctx *readset.MutationContext, o order) (id string, err error) {
		delay := time.Duration(o.DelayMillis) * time.Millisecond
		o.DueMillis = ctx.Now().Add(delay).UnixMilli()
		for range o.Count + 1 {
			id, err = ctx.RunAfter(delay, "jobs:execute", o)
		}
		if o.Fails == "schedule" {
			err = errors.New("failed")
		}
		return id, err
	})
	readset.Mutation(app, "jobs:repair", func(ctx *readset.MutationContext, _ struct{}) (bool, error) {
		return true, blockers.Put(ctx, &execution{Name: "repair"})
	})
	readset.Mutation(app, "jobs:cancel", func(ctx *readset.MutationContext, o order) (bool, error) { return ctx.Cancel(o.Name) })
	readset.Mutation(app, "jobs:misspell", func(ctx *readset.MutationContext, o order) (string, error) {
		return ctx.RunAfter(0, o.Name, map[string]int{"name": 1})
	})
	readset.Query(app, "jobs:count", func(ctx *readset.QueryContext, _ struct{}) (map[string]int, error) {
		rows, err := executions.Query(ctx).Collect()
		counts := map[string]int{}
		for _, row := range rows {
			if counts[row.Name]++; row.IsEarly {
				counts["early"]++
			}
		}
		return counts, err
	})
	return app
}

type cluster struct {
	*testing.T
	*catalogtest.Node
	store *kvtest.Store

	// startRunner uses these.
	startNode   func(kv.Store) *catalogtest.Node
	retryDelays []time.Duration
	// startRunner sets these.
	runner   *job.Runner
	registry *prometheus.Registry
}

func newCluster(t *testing.T) *cluster { return newGoCluster(t, newApp) }

func newGoCluster(t *testing.T, buildApp func() *readset.App) *cluster {
	return newClusterOf(t, func(store kv.Store) *catalogtest.Node { return catalogtest.StartApp(t, store, buildApp()) })
}

func newClusterOf(t *testing.T, startNode func(kv.Store) *catalogtest.Node) *cluster {
	t.Parallel()
	store := kvtest.NewStore(host.NewSystem())
	return &cluster{T: t, Node: startNode(store), store: store, startNode: startNode, retryDelays: []time.Duration{time.Millisecond, 5 * time.Millisecond}}
}

func (c *cluster) startRunner() (stop func()) {
	node := c.startNode(c.store)
	c.registry = prometheus.NewRegistry()
	runner := job.NewRunner(job.Config{
		Pool: newPool(c.T, c.store), Store: c.store, Transactor: node.Transactor, Catalog: node, Registerer: c.registry, Logger: slog.New(slog.DiscardHandler), RetryDelays: c.retryDelays,
	})
	c.runner = runner
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { runner.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.Cleanup(stop)
	return stop
}

func (c *cluster) schedule(arguments string) string {
	return c.MustCall(c.T, "jobs:schedule", arguments)
}

// requireCounts waits until pendingCount jobs remain, and then compares the executions.
func (c *cluster) requireCounts(pendingCount int, expected string) {
	require.Eventually(c.T, func() bool {
		results, err := c.store.Read(c.store.GetNewestStamp(), []kv.ReadRange{{Span: jobstore.QueueSpan}}, catalogtest.Timeout)
		return err == nil && len(results[0].Pairs) == pendingCount
	}, catalogtest.Timeout, 5*time.Millisecond)
	require.JSONEq(c.T, expected, c.MustCall(c.T, "jobs:count", ""))
}

// waitForJobs returns the jobs in state once there are expectedCount.
func (c *cluster) waitForJobs(state jobstore.State, expectedCount int) (jobs []*jobstore.Job) {
	c.Helper()
	require.Eventually(c.T, func() bool {
		jobs = nil
		err := c.runner.VisitJobs(job.Filter{State: state}, func(listed *jobstore.Job) bool {
			jobs = append(jobs, listed)
			return true
		})
		return err == nil && len(jobs) == expectedCount
	}, catalogtest.Timeout, 5*time.Millisecond)
	return jobs
}

func (c *cluster) waitForGauge(name string, isExpected func(float64) bool) {
	c.Helper()
	require.Eventually(c.T, func() bool {
		families, _ := c.registry.Gather()
		for _, family := range families {
			if family.GetName() == name {
				return isExpected(family.Metric[0].Gauge.GetValue())
			}
		}
		return false
	}, catalogtest.Timeout, 5*time.Millisecond)
}

func TestJobsRunOnceAndNeverEarly(t *testing.T) {
	c := newCluster(t)
	c.schedule(`{"name":"beforeStart","count":599}`)
	for range 3 {
		c.startRunner()
	}
	c.schedule(`{"name":"distant","delayMillis":86400000}`)
	c.schedule(`{"name":"delayed","delayMillis":200,"count":49}`)
	c.schedule(`{"name":"thrown","fails":"execute"}`)
	_, err := c.Call("jobs:schedule", `{"name":"aborted","fails":"schedule"}`)
	require.Error(t, err)
	c.requireCounts(1, `{"beforeStart":600,"delayed":50}`)
}

func TestSurvivorRunsJobsWhicheverServerStops(t *testing.T) {
	for stoppedIndex := range 2 {
		t.Run(fmt.Sprint(stoppedIndex), func(t *testing.T) {
			c := newCluster(t)
			stops := []func(){c.startRunner(), c.startRunner()}
			for range 20 { // one server ends up standing by
				c.schedule(`{"name":"first","delayMillis":5}`)
			}
			c.requireCounts(0, `{"first":20}`)
			c.schedule(`{"name":"second","delayMillis":100}`)
			stops[stoppedIndex]()
			c.requireCounts(0, `{"first":20,"second":1}`)
		})
	}
}

func TestCancel(t *testing.T) {
	c := newCluster(t)
	canceledID, executedID := c.schedule(`{"name":"canceled"}`), c.schedule(`{"name":"executed"}`)
	require.Equal(t, "true", c.MustCall(t, "jobs:cancel", `{"name":`+canceledID+`}`))
	c.startRunner()
	c.requireCounts(0, `{"executed":1}`)
	require.Equal(t, "false", c.MustCall(t, "jobs:cancel", `{"name":`+executedID+`}`))
}

func TestMistakesAreReportedToTheSchedulingMutation(t *testing.T) {
	c := newCluster(t)
	for name, expected := range map[string]string{
		"jobs:missing": "there is no such mutation",
		"jobs:count":   "there is no such mutation",
		"jobs:execute": `field "name": expected a string`,
	} {
		_, err := c.Call("jobs:misspell", `{"name":"`+name+`"}`)
		require.ErrorContains(t, err, expected)
	}
	_, err := c.Call("jobs:cancel", `{"name":"x"}`)
	require.ErrorContains(t, err, "not the id of a scheduled mutation")
}

func TestJobMissedByTheFeedRunsAfterTheReset(t *testing.T) {
	c := newCluster(t)
	c.startRunner()
	c.schedule(`{"name":"first"}`)
	c.requireCounts(0, `{"first":1}`)
	c.store.PauseFeed()
	c.schedule(`{"name":"missed"}`)
	c.store.ResetFeed()
	c.requireCounts(0, `{"first":1,"missed":1}`)
}

func TestJobOnStalledRegionDelaysNoOther(t *testing.T) {
	c := newCluster(t)
	c.startRunner()
	tables, err := c.GetSchema(c.store.GetNewestStamp())
	require.NoError(t, err)
	resume := c.store.StallSpan(tables.Tables[1].Primary.GetSpan())
	c.schedule(`{"name":"blocked"}`)
	c.schedule(`{"name":"other"}`)
	c.requireCounts(1, `{"other":1}`)
	c.waitForGauge("readset_scheduled_mutation_overdue_seconds", func(seconds float64) bool { return seconds > 0.1 })
	resume()
	c.requireCounts(0, `{"other":1,"blocked":1}`)
	c.waitForGauge("readset_scheduled_mutation_overdue_seconds", func(seconds float64) bool { return seconds == 0 })
}

func TestIdleRunnerReadsNothing(t *testing.T) {
	c := newCluster(t)
	c.startRunner()
	c.schedule(`{"name":"distant","delayMillis":86400000}`)
	const quietPeriod = 2 * time.Second // longer than any delay of the runner or of catalog maintenance
	require.Eventually(t, func() bool {
		readCount := c.store.GetReadCount()
		time.Sleep(quietPeriod)
		return c.store.GetReadCount() == readCount
	}, catalogtest.Timeout, time.Millisecond)
}

const processorCount = 4

func newPool(t testing.TB, store kv.Store) *batch.Pool {
	pool := batch.NewPool(host.NewSystem(), processorCount, store.Flush)
	t.Cleanup(pool.Close)
	return pool
}

// The jobs stand in for computation with a sleep. Together they need the processors for longer than the timeout of a transaction.
func TestBurstOfLongJobsCommits(t *testing.T) {
	const jobCount = 15 * processorCount / 2
	var computingCount, maxComputingCount atomic.Int64
	c := newGoCluster(t, func() *readset.App {
		app := readset.NewApp()
		app.Version = "1"
		executions := readset.NewTable[execution](app, "executions")
		readset.Mutation(app, "jobs:compute", func(ctx *readset.MutationContext, _ struct{}) (bool, error) {
			for range 4 {
				if _, err := executions.Get(ctx, "absent"); err != nil {
					return false, err
				}
				if count := computingCount.Add(1); count > maxComputingCount.Load() {
					maxComputingCount.Store(count)
				}
				time.Sleep(200 * time.Millisecond)
				computingCount.Add(-1)
			}
			return true, executions.Insert(ctx, &execution{})
		})
		readset.Mutation(app, "jobs:schedule", func(ctx *readset.MutationContext, _ struct{}) (string, error) {
			return ctx.RunAfter(0, "jobs:compute", nil)
		})
		readset.Query(app, "jobs:count", func(ctx *readset.QueryContext, _ struct{}) (int, error) {
			rows, err := executions.Query(ctx).Collect()
			return len(rows), err
		})
		return app
	})
	c.retryDelays = []time.Duration{} // a wait must not count as a failure
	for range jobCount {
		c.schedule("")
	}
	c.startRunner()
	c.requireCounts(0, fmt.Sprint(jobCount))
	require.LessOrEqual(t, int(maxComputingCount.Load()), processorCount)
}
