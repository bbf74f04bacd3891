package action_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/servertest"
)

// newNestingConfig has the action app:root, which waits for url, and then calls 3 actions at once, each of which calls another.
func newNestingConfig(t *testing.T, url string) server.Config {
	app := readset.NewApp()
	app.Version = "1"
	readset.Action(app, "app:leaf", func(*readset.ActionContext, struct{}) (int, error) { return 1, nil })
	readset.Action(app, "app:branch", func(ctx *readset.ActionContext, args struct{}) (int, error) {
		return readset.RunAction[int](ctx, "app:leaf", args)
	})
	readset.Action(app, "app:root", func(ctx *readset.ActionContext, args struct{}) (int, error) {
		if _, err := post(ctx, urlArguments{url}); err != nil {
			return 0, err
		}
		var counts [3]int
		var calls errgroup.Group
		for index := range counts {
			calls.Go(func() (err error) {
				counts[index], err = readset.RunAction[int](ctx, "app:branch", args)
				return err
			})
		}
		err := calls.Wait()
		return counts[0] + counts[1] + counts[2], err
	})
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	return config
}

func TestActionsThatHoldTheWholeShareFinishTheirNestedActions(t *testing.T) {
	t.Parallel()
	mock := startMockService(t)
	config := newNestingConfig(t, mock.url)
	config.ActionMemoryBytes = 6 << 20
	f := startServer(t, config)
	var waiting []*receivedRequest
	answers := make(chan string, 1000)
	for len(answers) == 0 {
		go func() { answers <- f.sendAction("app:root", "{}", protocol.NewRequestID()) }()
		f.waitUntil(func() bool { return len(answers)+len(mock.requests) > 0 })
		if len(mock.requests) > 0 {
			waiting = append(waiting, mock.receive())
		}
	}
	require.Contains(t, <-answers, "overloaded")
	waiting[0].status <- http.StatusOK // the others keep their memory
	require.JSONEq(t, `{"value": 3}`, receive(t, answers))
	for _, request := range waiting[1:] {
		request.status <- http.StatusOK
	}
	for range waiting[1:] {
		require.JSONEq(t, `{"value": 3}`, receive(t, answers))
	}
	f.waitForMetric("readset_action_memory_bytes 0")
}

func TestNestedActionStartsDuringADrain(t *testing.T) {
	t.Parallel()
	mock := startMockService(t)
	config := newNestingConfig(t, mock.url)
	config.DrainDuration = testTimeout / 2
	f := startServer(t, config)
	f.admin.Close()
	answers := make(chan string, 1)
	go func() { answers <- f.sendAction("app:root", "{}", protocol.NewRequestID()) }()
	request := mock.receive()
	go f.stop()
	f.waitUntil(func() bool {
		return strings.Contains(f.sendAction("app:leaf", "{}", protocol.NewRequestID()), "this request did not start the action")
	})
	request.status <- http.StatusOK
	require.JSONEq(t, `{"value": 3}`, receive(t, answers))
}

func TestJobsWaitForTheMemoryOfTheirModuleAndOfTheirHandler(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][2]int{"module": {2 << 20, 0}, "handler": {0, 4 << 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const jobCount = 24
			config := servertest.NewConfig()
			config.ActionMemoryBytes, config.JobLeaseDuration = 24<<20, time.Hour
			f := startServer(t, config)
			require.NoError(t, f.deployModule("app", fmt.Sprintf(`
				const table = new Uint8Array(%d).fill(1);
				const sleep = () => new Promise((resolve) => setTimeout(resolve, 100));
				export const notify = action({ retry: { maxAttempts: 1 }, handler: async () => {
					await sleep();
					const buffer = new Uint8Array(%d).fill(1);
					await sleep();
					console.log("notified", table.length + buffer.length);
				} });
				export const scheduleAll = mutation(async (ctx) => {
					for (let index = 0; index < %d; index++) await ctx.scheduler.runAfter(0, "app:notify");
				});`, sizes[0], sizes[1], jobCount)))
			_, err := f.admin.Mutate(t.Context(), "app:scheduleAll", nil)
			require.NoError(t, err)
			f.waitUntil(func() bool {
				jobs := f.listJobs()
				for _, listed := range jobs {
					require.NotEqual(t, jobstore.Failed, listed.State, listed.Error)
				}
				return len(jobs) == 0
			})
			require.Equal(t, jobCount, strings.Count(f.log.String(), "notified"))
			f.waitForMetric("readset_action_memory_bytes 0")
		})
	}
}

func TestActionThatNeedsMoreThanAllMemoryFails(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	config.ActionMemoryBytes = 8 << 20
	f := startServer(t, config)
	require.NoError(t, f.deployModule("app", `export const grow = action(async () => {
		const buffer = new Uint8Array(16 << 20).fill(1);
		await new Promise((resolve) => setTimeout(resolve, 1));
		return buffer.length;
	});`))
	require.Contains(t, f.requireFailure(f.admin, "app:grow", nil, errorcode.LimitExceeded).Message, "more than the 8.0 MiB")
}

// stampCountingStore counts fresh stamps, of which each attempt of a job takes one.
type stampCountingStore struct {
	kv.Store
	stampCount atomic.Int64
}

func (s *stampCountingStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	s.stampCount.Add(1)
	return s.Store.GetFreshStamp(timeout)
}

func TestScanPassesTheBacklogOfAnActionWithoutAttempts(t *testing.T) {
	t.Parallel()
	const jobCount = 10_000
	config := servertest.NewConfig()
	store := &stampCountingStore{Store: config.Store}
	config.Store, config.ActionMemoryBytes, config.JobLeaseDuration = store, 4<<20, time.Hour
	f := startServer(t, config)
	require.NoError(t, f.deployModule("app", `
		export const wait = action(() => new Promise((resolve) => setTimeout(resolve, 1e6)));
		export const mark = mutation(() => {});
		export const schedule = mutation({ args: { name: v.string(), count: v.number() }, handler: async (ctx, { name, count }) => {
			for (let index = 0; index < count; index++) await ctx.scheduler.runAfter(0, name);
		} });`))
	for range jobCount / 500 {
		_, err := f.admin.Mutate(t.Context(), "app:schedule", object{"name": "app:wait", "count": 500})
		require.NoError(t, err)
	}
	_, err := f.admin.Mutate(t.Context(), "app:schedule", object{"name": "app:mark", "count": 1})
	require.NoError(t, err)
	f.waitForMetric(`readset_scheduled_mutations_total{outcome="committed"} 1`)
	require.Less(t, store.stampCount.Load(), int64(jobCount/2))
}
