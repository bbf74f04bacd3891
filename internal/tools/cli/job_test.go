package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
)

// listJobs returns what `readset job list --json` prints with the flags.
func listJobs(t *testing.T, flags ...string) (jobs []job.Description) {
	var output strings.Builder
	root := NewRootCommand(Options{})
	root.SetArgs(append([]string{"job", "list", "--json"}, flags...))
	root.SetOut(&output)
	root.SetErr(new(strings.Builder))
	require.NoError(t, root.ExecuteContext(t.Context()))
	for line := range strings.Lines(output.String()) {
		jobs = append(jobs, job.Description{})
		require.NoError(t, json.Unmarshal([]byte(line), &jobs[len(jobs)-1]))
	}
	return jobs
}

func waitForJobs(t *testing.T, expectedCount int, flags ...string) []job.Description {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if jobs := listJobs(t, append(flags, "--limit", "0")...); len(jobs) == expectedCount || time.Now().After(deadline) {
			require.Len(t, jobs, expectedCount)
			return jobs
		}
	}
}

func TestJobCommands(t *testing.T) {
	store := useNewServer(t).Store.(*kvtest.Store)
	require.NoError(t, os.WriteFile("schema.ts", []byte(`import { defineSchema, defineTable, v } from "readset/server";
		export default defineSchema({ repairs: defineTable({}) });`), 0o600))
	require.NoError(t, os.WriteFile("jobs.ts", []byte(`import { cronJobs, mutation, v } from "readset/server";
		export const send = mutation({ args: { to: v.string() }, handler: async (ctx, { to }) => {
			if (!(await ctx.db.query("repairs").first())) throw new Error("\x1b[2Jno\troute to " + to);
		}});
		export const repair = mutation(async (ctx) => { await ctx.db.insert("repairs", {}) });
		export const schedule = mutation(async ({ scheduler }) => {
			await scheduler.runAfter(0, "jobs:send", { to: "T0" });
			await scheduler.runAt(Date.UTC(2999, 0), "jobs:repair");
		});
		export const crons = cronJobs();
		crons.cron("leap day", "0 0 29 2 *", "jobs:repair");`), 0o600))
	requireTranscript(t, "", `
$ readset job list
No job matches.
$ readset deploy
…
$ readset run jobs:schedule
null`)
	// The server takes 85 s to give up on a job, so these are stored as failed.
	for index, name := range append(slices.Repeat([]string{"jobs:send"}, 600), "jobs:removed") {
		store.Write(jobstore.ListWrites(nil, &jobstore.Job{
			ID: jobstore.NewID(time.Now().Add(time.Hour), [16]byte{byte(index), byte(index >> 8)}), State: jobstore.Failed,
			Function: name, Arguments: fmt.Appendf(nil, `{"to":"T%d"}`, index+1), Failure: function.NewNotFoundError(name),
		})...)
	}
	waitForJobs(t, 601, "--state", "failed")
	first := waitForJobs(t, 1, "--state", "retrying")[0]
	require.JSONEq(t, `{"to":"T0"}`, string(first.Arguments))
	require.Contains(t, first.Error.Detail, "route to T0\n    at handler (jobs.ts:3:")
	pendingID, recurringID := waitForJobs(t, 1, "--state", "pending")[0].ID, waitForJobs(t, 1, "--state", "recurring")[0].ID
	require.Len(t, listJobs(t), 100)
	requireTranscript(t, "", `
$ readset job list --function jobs:send --limit 1
ID … STATE     DUE … FAILURES  FUNCTION   ARGS         DETAIL
`+first.ID+`  retrying  …Z  …         jobs:send  {"to":"T0"}  function_error: Error: `+"\uFFFD[2Jno\uFFFD"+`route to T0
The list ends at --limit 1; 0 lists all jobs.
$ readset jobs list --function jobs:repair
ID…
`+recurringID+`  recurring  …-02-29T00:00:00Z  0         jobs:repair  {}    leap day: 0 0 29 2 * UTC
`+pendingID+`  pending    2999-01-01T00:00:00Z  0         jobs:repair  {}    -
$ readset job list --state done
readset: invalid_request: the state must be one of ["pending" "running" "retrying" "failed" "recurring"], got "done"
$ readset job cancel
readset: expected either job ids or --failed; usage: …
$ readset job cancel `+first.ID+` --function jobs:send
readset: expected either job ids or --failed; usage: …
$ readset job cancel `+pendingID+` `+pendingID+` `+recurringID+` x
Canceled 1 job.
readset: job `+recurringID+`: recurring job "leap day" cannot be canceled; remove it from the app and deploy
job x: "x" is not the id of a scheduled mutation
$ readset job retry `+first.ID+`
Retried 1 job.
$ readset run jobs:repair
null
$ readset job retry --failed --function jobs:send
Retried 600 jobs.`)
	waitForJobs(t, 0, "--function", "jobs:send")
	requireTranscript(t, "", `
$ readset job cancel --failed
Canceled 1 job.`)
	waitForJobs(t, 1)

	t.Setenv(adminTokenVariable, "")
	requireTranscript(t, "", `
$ readset job list
readset: unauthenticated: …
$ readset job cancel `+first.ID+`
Canceled 0 jobs.
readset: unauthenticated: …`)
}

func TestEmptyFunctionDoesNotSelectAllFailedJobs(t *testing.T) {
	root := NewRootCommand(Options{})
	root.SetArgs([]string{"job", "cancel", "--url", "http://127.0.0.1:1", "--failed", "--function", ""})
	require.ErrorContains(t, root.ExecuteContext(t.Context()), "--function is empty")
}
