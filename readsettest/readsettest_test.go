package readsettest_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/readsettest"
)

type event struct {
	Name string  `json:"name"`
	Time float64 `json:"time"` // in milliseconds
}

type delayArguments struct {
	Name   string `json:"name"`
	Millis int    `json:"millis"`
}

// newApp records events, which expire after an hour.
func newApp() *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	events := readset.NewTable[event](app, "events", "time", "name").ExpireAfter("time", time.Hour)
	readset.Query(app, "app:list", func(ctx *readset.QueryContext, _ struct{}) ([]event, error) { return events.Query(ctx).Collect() })
	readset.InternalMutation(app, "app:record", func(ctx *readset.MutationContext, args delayArguments) (any, error) {
		return nil, events.Put(ctx, &event{args.Name, float64(ctx.Now().UnixMilli())})
	})
	readset.Mutation(app, "app:schedule", func(ctx *readset.MutationContext, args delayArguments) (string, error) {
		subject, _ := ctx.GetSubject()
		return ctx.RunAfter(time.Duration(args.Millis)*time.Millisecond, args.Name, delayArguments{Name: subject})
	})
	readset.InternalMutation(app, "app:loop", func(ctx *readset.MutationContext, args delayArguments) (string, error) {
		return ctx.RunAfter(0, "app:loop", args)
	})
	readset.InternalAction(app, "app:relay", func(ctx *readset.ActionContext, _ delayArguments) (string, error) {
		name, exists, _ := ctx.GetVariable("NAME")
		if !exists {
			return "", errors.New("NAME is not set")
		}
		return ctx.RunAfter(time.Second, "app:record", delayArguments{Name: name})
	}, readset.Retry(readset.RetryPolicy{InitialBackoff: time.Minute}))
	return app
}

// requireEvents takes times that are relative to startTime.
func requireEvents(t *testing.T, server *readsettest.Server, startTime time.Time, expected ...event) {
	t.Helper()
	events, err := readsettest.Query[[]event](server, "app:list", nil)
	require.NoError(t, err)
	var actual []event
	for _, stored := range events {
		actual = append(actual, event{stored.Name, stored.Time - float64(startTime.UnixMilli())})
	}
	require.Equal(t, expected, actual)
}

func schedule(t *testing.T, caller readsettest.Caller, name string, delay time.Duration) {
	_, err := readsettest.Mutate[string](caller, "app:schedule", delayArguments{name, int(delay.Milliseconds())})
	require.NoError(t, err)
}

func TestJobsAndExpiryFollowTheClock(t *testing.T) {
	t.Parallel()
	server := readsettest.Start(t, newApp())
	startTime := server.Now()
	schedule(t, server.WithIdentity(readsettest.Identity{"sub": "ben"}), "app:record", time.Minute)
	schedule(t, server.WithIdentity(readsettest.Identity{"sub": "ada"}), "app:record", 0)
	requireEvents(t, server, startTime)
	server.AdvanceTime(time.Minute - time.Millisecond)
	requireEvents(t, server, startTime, event{"ada", 0})
	server.AdvanceTime(30 * time.Minute)
	requireEvents(t, server, startTime, event{"ada", 0}, event{"ben", 60_000})

	updates := make(chan client.Update, 100)
	_, err := server.GetClient().Subscribe("app:list", nil, func(update client.Update) {
		if update.Kind == client.Changed {
			updates <- update
		}
	})
	require.NoError(t, err)
	require.Contains(t, string((<-updates).Value), "ada")
	server.AdvanceTime(startTime.Add(time.Hour).Sub(server.Now()))
	requireEvents(t, server, startTime, event{"ben", 60_000})
	require.NotContains(t, string((<-updates).Value), "ada")

	server.AdvanceTime(365 * 24 * time.Hour)
	require.JSONEq(t, "[]", string((<-updates).Value))
	_, err = readsettest.Mutate[any](server, "app:record", delayArguments{Name: "internal"})
	require.ErrorContains(t, err, "not_found")
	_, err = readsettest.Mutate[any](server.AsAdmin(), "app:record", delayArguments{Name: "internal"})
	require.NoError(t, err)
	requireEvents(t, server, server.Now(), event{"internal", 0})
}

func TestRetriesOfAnActionFollowTheClock(t *testing.T) {
	t.Parallel()
	server := readsettest.Start(t, newApp())
	schedule(t, server, "app:relay", 0)
	server.AdvanceTime(59 * time.Second)
	jobs := server.ListJobs()
	require.Len(t, jobs, 1)
	require.Equal(t, 1, jobs[0].FailureCount)
	require.Equal(t, "NAME is not set", jobs[0].Error.Detail)
	server.SetVariable("NAME", "cleo")
	server.AdvanceTime(time.Minute)
	requireEvents(t, server, jobs[0].DueTime, event{"cleo", 1000})
	require.Empty(t, server.ListJobs())
}

func TestRunActionReturnsItsResultOrError(t *testing.T) {
	t.Parallel()
	server := readsettest.Start(t, newApp())
	_, err := readsettest.RunAction[string](server.AsAdmin(), "app:relay", delayArguments{})
	require.ErrorContains(t, err, "function_error")
	server.SetVariable("NAME", "cleo")
	jobID, err := readsettest.RunAction[string](server.AsAdmin(), "app:relay", delayArguments{})
	require.NoError(t, err)
	jobs := server.ListJobs()
	require.Len(t, jobs, 1)
	require.Equal(t, jobs[0].ID, jobID)
}

func TestRecurringJobRunsAtEachOccurrence(t *testing.T) {
	t.Parallel()
	app := newApp()
	app.RunEvery("tick", 20*time.Minute, "app:record", delayArguments{Name: "tick"})
	server := readsettest.Start(t, app)
	server.AdvanceTime(24 * time.Hour)
	requireEvents(t, server, server.Now().Truncate(20*time.Minute), event{"tick", -2_400_000}, event{"tick", -1_200_000}, event{"tick", 0})
}

func TestRecurringJobIsListedAtTheStart(t *testing.T) {
	t.Parallel()
	app := newApp()
	app.RunEvery("tick", 20*time.Minute, "app:record", delayArguments{Name: "tick"})
	require.Len(t, readsettest.Start(t, app).ListJobs(), 1)
}

func TestGeneratedIDsAndJobsKeepTheOrderOfTheirMutations(t *testing.T) {
	t.Parallel()
	type entry struct {
		ID     string `json:"_id"`
		Number int    `json:"number"`
	}
	app := newApp()
	entries := readset.NewTable[entry](app, "entries")
	readset.Mutation(app, "entries:insert", func(ctx *readset.MutationContext, args entry) (any, error) {
		return nil, entries.Insert(ctx, &entry{Number: args.Number})
	})
	readset.Mutation(app, "entries:schedule", func(ctx *readset.MutationContext, args entry) (string, error) {
		return ctx.RunAfter(0, "entries:insert", args)
	})
	readset.Query(app, "entries:list", func(ctx *readset.QueryContext, _ struct{}) ([]entry, error) { return entries.Query(ctx).Collect() })
	server := readsettest.Start(t, app)
	const countPerFunction = 10
	for functionIndex, name := range []string{"entries:insert", "entries:schedule"} {
		for index := range countPerFunction {
			_, err := readsettest.Mutate[any](server, name, entry{Number: functionIndex*countPerFunction + index})
			require.NoError(t, err)
		}
	}
	server.AdvanceTime(0)
	listed, err := readsettest.Query[[]entry](server, "entries:list", nil)
	require.NoError(t, err)
	require.Len(t, listed, 2*countPerFunction)
	for index, stored := range listed {
		require.Equal(t, index, stored.Number)
	}
}

// Each call takes timestamps, and so moves them ahead of the clock by more than the millisecond that remains.
func TestTimeStandsStillThroughManyCalls(t *testing.T) {
	t.Parallel()
	app := newApp()
	var deadline atomic.Int64
	isPast := func(ctx readset.Context) bool { return ctx.IsPast(time.UnixMilli(deadline.Load())) }
	readset.Mutation(app, "app:checkPast", func(ctx *readset.MutationContext, _ struct{}) (bool, error) { return isPast(ctx), nil })
	readset.Query(app, "app:isPast", func(ctx *readset.QueryContext, _ struct{}) (bool, error) { return isPast(ctx), nil })
	readset.Mutation(app, "app:limited", func(*readset.MutationContext, struct{}) (bool, error) { return true, nil }, readset.RateLimit(1, time.Hour))
	server := readsettest.Start(t, app)
	startTime := server.Now()
	deadline.Store(startTime.Add(time.Hour).UnixMilli())
	schedule(t, server, "app:record", 0)
	requireState := func(isDue bool) {
		t.Helper()
		answer, err := readsettest.Query[bool](server, "app:isPast", nil)
		require.NoError(t, err)
		require.Equal(t, isDue, answer)
		events, err := readsettest.Query[[]event](server, "app:list", nil)
		require.NoError(t, err)
		require.Equal(t, isDue, len(events) == 0)
		_, err = readsettest.Mutate[bool](server, "app:limited", nil)
		require.Equal(t, isDue, err == nil, err)
	}
	_, err := readsettest.Mutate[bool](server, "app:limited", nil)
	require.NoError(t, err)
	server.AdvanceTime(time.Hour - time.Millisecond)
	for callIndex := range 1200 {
		answer, err := readsettest.Mutate[bool](server, "app:checkPast", nil)
		require.NoError(t, err)
		require.False(t, answer, "call %d", callIndex)
		if callIndex%400 == 399 {
			requireState(false)
		}
	}
	server.AdvanceTime(time.Millisecond - time.Microsecond)
	requireState(false)
	server.AdvanceTime(time.Microsecond)
	requireState(true)
}

func TestRateLimitAllowsACallExactlyOnePeriodAfterTheLast(t *testing.T) {
	t.Parallel()
	app := newApp()
	readset.Mutation(app, "app:limited", func(*readset.MutationContext, struct{}) (bool, error) { return true, nil }, readset.RateLimit(1, time.Minute))
	server := readsettest.Start(t, app)
	for range 3 {
		_, err := readsettest.Mutate[bool](server, "app:limited", nil)
		require.NoError(t, err)
		server.AdvanceTime(time.Minute)
	}
}

// failureRecorder keeps the message of Fatal, and lets the test continue.
type failureRecorder struct {
	testing.TB
	messages []any
}

func (r *failureRecorder) Fatal(arguments ...any) { r.messages = arguments }

func TestEndlessChainOfJobsFailsTheTest(t *testing.T) {
	t.Parallel()
	recorder := &failureRecorder{TB: t}
	server := readsettest.Start(recorder, newApp())
	schedule(t, server, "app:loop", 0)
	server.AdvanceTime(0)
	require.ErrorContains(t, recorder.messages[1].(error), "does a function schedule itself forever?")
}
