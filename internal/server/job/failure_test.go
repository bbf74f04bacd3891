package job_test

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/typescript"
)

func newTypeScriptCluster(t *testing.T) *cluster {
	return newClusterOf(t, func(store kv.Store) *catalogtest.Node {
		return catalogtest.Start(t, catalog.Config{
			Store: store, LoadBundle: func(bundle []byte) (catalog.Code, error) { return typescript.Load(bundle, slog.Default()) },
		})
	})
}

// deploy deploys the module "jobs", which is source with the functions "schedule" and "count" and the helper "record".
func (c *cluster) deploy(source string) {
	directory := c.TempDir()
	for name, text := range map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({ executions: defineTable({ name: v.string() }) });`,
		"jobs.ts": `import { cronJobs, mutation, query, v } from "readset/server";
			const record = (ctx, name) => ctx.db.insert("executions", { name });
			export const schedule = mutation({ args: { name: v.string() }, handler: (ctx, args) => ctx.scheduler.runAfter(0, "jobs:execute", args) });
			export const count = query(async (ctx) => {
				const counts = {};
				for await (const { name } of ctx.db.query("executions")) counts[name] = (counts[name] ?? 0) + 1;
				return counts;
			});` + source,
	} {
		require.NoError(c.T, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	bundle, err := typescript.Build(directory)
	require.NoError(c.T, err)
	_, err = c.Deploy(c.Context(), bundle, catalog.DeployOptions{AllowsBreakingChanges: true})
	require.NoError(c.T, err)
}

const executeSource = `export const execute = mutation({ args: { name: v.string() }, handler: (ctx, { name }) => record(ctx, name) });`

func (c *cluster) waitForFailedGauge(expected float64) {
	c.Helper()
	c.waitForGauge("readset_scheduled_mutations_failed", func(count float64) bool { return count == expected })
}

func TestJobThatThrowsIsKeptUntilItIsRetried(t *testing.T) {
	c := newCluster(t)
	c.retryDelays = []time.Duration{50 * time.Millisecond, 200 * time.Millisecond}
	stops := []func(){c.startRunner(), c.startRunner(), c.startRunner()}
	startTime := time.Now()
	id := c.schedule(`{"name":"thrown","fails":"execute"}`)
	failed := c.waitForJobs(jobstore.Failed, 1)[0]
	require.Equal(t, id, strconv.Quote(failed.ID.String()))
	require.Equal(t, "jobs:execute", failed.Function)
	require.Contains(t, string(failed.Arguments), `"name":"thrown"`)
	require.Equal(t, &function.Error{Code: errorcode.FunctionError, Message: "no truck", Data: []byte("[7]")}, failed.Failure)
	require.Equal(t, 3, failed.FailureCount, "an attempt counts once, however many servers make it")
	require.GreaterOrEqual(t, failed.FailureTime.Sub(startTime), 250*time.Millisecond)
	c.requireCounts(0, `{}`)

	for _, stop := range stops {
		stop()
	}
	c.startRunner()
	c.waitForFailedGauge(1)
	c.MustCall(t, "jobs:repair", "")
	require.NoError(t, c.runner.RetryJob(failed.ID.String()))
	c.requireCounts(0, `{"thrown":1}`)
	c.waitForJobs("", 0)
	c.waitForFailedGauge(0)
	require.ErrorContains(t, c.runner.RetryJob(failed.ID.String()), "no such job")
}

func TestRetryCommitsOnceTheCauseIsGone(t *testing.T) {
	c := newCluster(t)
	c.retryDelays = slices.Repeat([]time.Duration{10 * time.Millisecond}, 100_000)
	c.startRunner()
	c.startRunner()
	c.schedule(`{"name":"late","fails":"execute","count":19}`)
	c.waitForJobs(jobstore.Retrying, 20)
	c.MustCall(t, "jobs:repair", "")
	c.requireCounts(0, `{"late":20}`)
	c.waitForJobs("", 0)
}

func TestCancelFindsAJobInEveryState(t *testing.T) {
	for state, retryDelays := range map[jobstore.State][]time.Duration{jobstore.Retrying: {time.Hour}, jobstore.Failed: {}} {
		t.Run(string(state), func(t *testing.T) {
			c := newCluster(t)
			c.retryDelays = retryDelays
			c.startRunner()
			id := c.schedule(`{"name":"thrown","fails":"execute","count":1}`)
			c.schedule(`{"name":"distant","delayMillis":86400000}`)
			c.waitForJobs(state, 2)
			require.Equal(t, "true", c.MustCall(t, "jobs:cancel", `{"name":`+id+`}`))
			require.Equal(t, "false", c.MustCall(t, "jobs:cancel", `{"name":`+id+`}`))
			require.NoError(t, c.runner.CancelJob(c.waitForJobs(state, 1)[0].ID.String()))

			pendingID := c.waitForJobs(jobstore.Pending, 1)[0].ID.String()
			require.ErrorContains(t, c.runner.RetryJob(pendingID), "the job is pending")
			require.NoError(t, c.runner.CancelJob(pendingID))
			spans := []kv.ReadRange{{Span: jobstore.QueueSpan}, {Span: jobstore.RecordSpan}, {Span: jobstore.FailedSpan}}
			results, err := c.store.Read(c.store.GetNewestStamp(), spans, catalogtest.Timeout)
			require.NoError(t, err)
			for _, result := range results {
				require.Empty(t, result.Pairs)
			}
		})
	}
}

func TestDeployThatBreaksJobsLosesNone(t *testing.T) {
	for expectedCode, source := range map[errorcode.Code]string{
		errorcode.InvalidArguments: `export const execute = mutation({ args: { name: v.string(), added: v.number() }, handler() {} });`,
		errorcode.NotFound:         ``,
		errorcode.InvalidRequest:   `export const execute = query(() => {});`,
		errorcode.LimitExceeded:    `export const execute = mutation({ args: { name: v.string() }, handler: (ctx) => record(ctx, "x".repeat(1 << 10).repeat(3 << 10)) });`,
	} {
		t.Run(string(expectedCode), func(t *testing.T) {
			c := newTypeScriptCluster(t)
			c.deploy(executeSource)
			for range 20 {
				c.schedule(`{"name":"kept"}`)
			}
			c.deploy(source)
			c.startRunner()
			failed := c.waitForJobs(jobstore.Failed, 20)
			c.deploy(executeSource)
			for _, kept := range failed {
				require.Equal(t, expectedCode, kept.Failure.Code)
				require.NoError(t, c.runner.RetryJob(kept.ID.String()))
			}
			c.requireCounts(0, `{"kept":20}`)
		})
	}
}

func TestJobThatLoopsIsKeptAsTimedOut(t *testing.T) {
	c := newTypeScriptCluster(t)
	c.retryDelays = []time.Duration{}
	c.deploy(`export const execute = mutation({ args: { name: v.string() }, handler() { for (;;) {} } });`)
	c.startRunner()
	c.schedule(`{"name":"loop"}`)
	require.Equal(t, errorcode.FunctionTimeout, c.waitForJobs(jobstore.Failed, 1)[0].Failure.Code)
}

func TestJobOfFormatVersion1Runs(t *testing.T) {
	c := newCluster(t)
	for index, arguments := range []string{`{"name":"old"}`, `{"fails":"execute","name":"old"}`} {
		key, err := hex.DecodeString(fmt.Sprintf("026a"+"0005f00000000000"+"%032x", index))
		require.NoError(t, err)
		c.store.Write(kv.Pair{Key: key, Value: fmt.Appendf(nil, "\x01\x2cjobs:execute\x07%c%s", len(arguments), arguments)})
	}
	c.startRunner()
	c.requireCounts(0, `{"old":1}`)
	require.Equal(t, "002z00000000000000000000000000000000008", c.waitForJobs(jobstore.Failed, 1)[0].ID.String(), "its id stays valid")
}
