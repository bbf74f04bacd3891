package typescript

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/recurrence"
)

func loadRecurringJobs(t *testing.T, declarations string) (*testApp, error) {
	return loadApp(t, writeApp(t, map[string]string{
		"app.ts": testImports + `
			export const sweep = internalMutation({ args: { depot: v.optional(v.string()) }, handler() {} });
			export const list = query(() => {});`,
		"crons.ts": `import { createApi, cronJobs } from "readset/server";
			export const api = createApi(), crons = cronJobs();
			export default crons;
			` + declarations,
	}), defaultLimits)
}

func TestRecurringJobsReachTheirFunction(t *testing.T) {
	app, err := loadRecurringJobs(t, `
		crons.interval("a", { hours: 1, seconds: 1.5 }, api.app.sweep, { depot: "d" });
		crons.cron("b", "0  6 * * *", "app:sweep");`)
	require.NoError(t, err)
	assert.Equal(t, `[{a every 1h0m1.5s app:sweep {"depot":"d"}} {b 0 6 * * * UTC app:sweep {}}]`,
		fmt.Sprintf("%s", app.findFunction("app:sweep").(recurrence.Target).ListRecurrences()))
}

func TestInvalidRecurringJobFailsTheDeploy(t *testing.T) {
	for declarations, expected := range map[string]string{
		`crons.interval("a", 60000, "app:sweep")`:                                        `crons.ts:4:`,
		`crons.interval("a", { minute: 1 }, "app:sweep")`:                                `must be an object of seconds`,
		`crons.interval("a", { seconds: 0.5 }, "app:sweep")`:                             `got 500ms`,
		`crons.interval("a", { days: 1e18 }, "app:sweep")`:                               `between 1s and 366 days`,
		`crons.interval("a", { days: 1 })`:                                               `needs a name, a schedule, and a mutation`,
		`crons.interval("a", { days: 1 }, "app:list")`:                                   `recurring job "a": there is no mutation "app:list"`,
		`crons.interval("a", { days: 1 }, "app:sweep", { depot: 1 })`:                    `field "depot": expected a string`,
		`crons.interval("a", { days: 1 }, "app:sweep", { depot: "x".repeat(20000) })`:    `exceed the limit of 16384`,
		`crons.interval("a\n", { days: 1 }, "app:sweep")`:                                `printable characters`,
		`crons.cron("a", { cron: "* * * * *", timezone: "UTC" }, "app:sweep")`:           `a string or { cron, timeZone }`,
		`crons.cron("a", "* * * *", "app:sweep")`:                                        `module "crons": recurring job "a": cron expression`,
		`for (const _ of [1, 2]) crons.cron("a", "* * * * *", "app:sweep")`:              `declared twice`,
		`for (let n = 0; n < 257; n++) crons.cron("job " + n, "* * * * *", "app:sweep")`: `exceed the limit of 256`,
	} {
		_, err := loadRecurringJobs(t, declarations)
		assert.ErrorContains(t, err, expected, declarations)
	}
}
