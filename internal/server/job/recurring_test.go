package job_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/jobstore"
)

func (c *cluster) countExecutions(name string) int {
	var counts map[string]int
	require.NoError(c.T, json.Unmarshal([]byte(c.MustCall(c.T, "jobs:count", "")), &counts))
	return counts[name]
}

func (c *cluster) waitUntil(isDone func() bool) {
	c.Helper()
	for deadline := time.Now().Add(catalogtest.Timeout); !isDone(); time.Sleep(5 * time.Millisecond) {
		require.True(c.T, time.Now().Before(deadline), "timeout")
	}
}

func TestRecurringJobOutlivesFailedRuns(t *testing.T) {
	c := newGoCluster(t, func() *readset.App {
		app := newApp()
		app.RunEvery("tick", time.Second, "jobs:execute", order{Name: "tick", Fails: "execute"})
		return app
	})
	for range 3 {
		c.startRunner()
	}
	first := c.waitForJobs(jobstore.Failed, 1)[0]
	require.Equal(t, []string{"tick", "no truck"}, []string{first.Name, first.Failure.Message})
	// Later failures update the same job.
	c.waitUntil(func() bool { return c.waitForJobs(jobstore.Failed, 1)[0].FailureTime.After(first.FailureTime) })

	repairTime := time.Now()
	c.MustCall(t, "jobs:repair", "")
	c.waitUntil(func() bool { return c.countExecutions("tick") >= 3 })
	executionCount := c.countExecutions("tick")
	require.LessOrEqual(t, executionCount, int(time.Since(repairTime).Seconds())+2, "three servers run each occurrence once")
	require.Equal(t, first.ID, c.waitForJobs(jobstore.Failed, 1)[0].ID)

	recurringID := c.waitForJobs(jobstore.Recurring, 1)[0].ID.String()
	require.ErrorContains(t, c.runner.CancelJob(recurringID), "remove it from the app")
	_, err := c.Call("jobs:cancel", `{"name":"`+recurringID+`"}`)
	require.ErrorContains(t, err, "remove it from the app")
}

func TestDeploysStartChangeAndStopRecurringJobs(t *testing.T) {
	c := newTypeScriptCluster(t)
	c.startRunner()
	c.startRunner()
	deployJobs := func(declarations string) {
		c.deploy(executeSource + `const crons = cronJobs(); export default crons;` + declarations)
	}
	deployJobs(`crons.interval("tick", { seconds: 1 }, "jobs:execute", { name: "first" });`)
	c.waitUntil(func() bool { return c.countExecutions("first") >= 2 })

	deployJobs(`crons.interval("tick", { seconds: 1 }, "jobs:execute", { name: "second" });`)
	firstCount := c.countExecutions("first")
	c.waitUntil(func() bool { return c.countExecutions("second") >= 1 })
	require.Equal(t, firstCount, c.countExecutions("first"), "the old form stops at the deploy")

	deployJobs(`crons.cron("tick", { cron: "0 6 1 1 *", timeZone: "America/Chicago" }, "jobs:execute", { name: "second" });`)
	c.waitUntil(func() bool {
		recurring := c.waitForJobs(jobstore.Recurring, 1)[0]
		return recurring.Schedule == "0 6 1 1 * America/Chicago" && recurring.DueTime.UTC().Format("01-02 15:04:05") == "01-01 12:00:00"
	})

	deployJobs(`crons.interval("tick", { seconds: 1 }, "jobs:execute", { name: "third" });`)
	c.waitUntil(func() bool { return c.countExecutions("third") >= 1 })
	c.deploy("") // the function goes too, and no run may fail for that
	c.waitForJobs("", 0)
}

func TestMissedOccurrencesRunOnce(t *testing.T) {
	c := newGoCluster(t, func() *readset.App {
		app := newApp()
		app.RunCron("yearly", "0 0 1 1 *", "UTC", "jobs:execute", order{Name: "yearly"})
		return app
	})
	// While no server ran, three years passed and a deploy changed the schedule.
	c.store.Write(jobstore.ListWrites(nil, &jobstore.Job{
		ID: jobstore.NewRecurringID("jobs:execute", "yearly"), State: jobstore.Recurring, Function: "jobs:execute", Arguments: []byte(`{"name":"old"}`),
		DueTime: time.Now().AddDate(-3, 0, 0), Name: "yearly", Schedule: "every 1h0m0s",
	})...)
	c.startRunner()
	c.waitUntil(func() bool { return c.waitForJobs(jobstore.Recurring, 1)[0].DueTime.After(time.Now()) })
	c.requireCounts(1, `{"yearly":1}`)
}

func TestBuildChecksRecurringJobs(t *testing.T) {
	buildWith := func(declare func(*readset.App)) (string, error) {
		app := newApp()
		declare(app)
		built, err := app.Build()
		if err != nil {
			return "", err
		}
		return built.Version, nil
	}
	for expected, declare := range map[string]func(*readset.App){
		`recurring job "a": the interval must be`: func(app *readset.App) { app.RunEvery("a", 0, "jobs:repair", nil) },
		`recurring job "a": unknown time zone`:    func(app *readset.App) { app.RunCron("a", "* * * * *", "Chicago", "jobs:repair", nil) },
		`there is no mutation "jobs:count"`:       func(app *readset.App) { app.RunEvery("a", time.Hour, "jobs:count", nil) },
		`encode the arguments of "jobs:execute"`:  func(app *readset.App) { app.RunEvery("a", time.Hour, "jobs:execute", make(chan int)) },
	} {
		_, err := buildWith(declare)
		require.ErrorContains(t, err, expected)
	}
	hourly, hourlyErr := buildWith(func(app *readset.App) { app.RunEvery("a", time.Hour, "jobs:repair", nil) })
	cron, cronErr := buildWith(func(app *readset.App) { app.RunCron("a", "0 * * * *", "UTC", "jobs:repair", nil) })
	sameCron, _ := buildWith(func(app *readset.App) { app.RunCron("a", "0 * * * *", "UTC", "jobs:repair", nil) })
	require.NoError(t, errors.Join(hourlyErr, cronErr))
	require.NotEqual(t, hourly, cron, "App.Version is the same, but the jobs differ")
	require.Equal(t, cron, sameCron)
}
