package action_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/servertest"
	"github.com/readset/readset/internal/server/variable"
)

// The servers of this file get an unknown outcome for each commit, including those of their deploys and their membership.

func loseCommitReplies(config *server.Config) {
	config.Store, config.JobLeaseDuration = &kvtest.UncertainStore{Store: config.Store}, time.Hour
}

func (f *fixture) waitForMetric(line string) {
	f.Helper()
	f.waitUntil(func() bool { return strings.Contains(f.send(http.MethodGet, "/metrics", "").body, "\n"+line+"\n") })
}

func TestChangeOfAVariableReportsTheRunThatCommitted(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	loseCommitReplies(&config)
	f := startServer(t, config)
	require.JSONEq(t, `{"existed": false}`, f.sendAsAdmin(http.MethodPut, variable.Path+"?name=MODE", "fast"))
	require.JSONEq(t, `{"existed": true}`, f.sendAsAdmin(http.MethodDelete, variable.Path+"?name=MODE", ""))
}

func TestSchedulerOfAnActionReportsTheRunThatCommitted(t *testing.T) {
	runInBothLanguages(t, loseCommitReplies, func(f *fixture) {
		require.JSONEq(f, `{"value": true}`, f.sendAsAdmin(http.MethodPost, "/v1/action", `{"function": "app:scheduleIncrement", "args": {"id": "a"}}`))
		f.waitForMetric(`readset_scheduled_mutations_total{outcome="committed"} 1`)
		require.Empty(f, f.listJobs())
		require.Contains(f, f.sendAsAdmin(http.MethodPost, "/v1/query", `{"function": "app:count", "args": {"id": "a"}}`), `"value":1`)
	})
}

func TestSchedulerOfAnActionOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	store := &frozenStore{Store: config.Store}
	config.Store = store
	f, mock := startServer(t, config), startMockService(t)
	require.NoError(t, f.deployModule("app", `export const later = action({ args: { url: v.string() }, handler: async (ctx, args) => {
		await fetch(args.url);
		const scheduling = ctx.scheduler.runAfter(1e9, "app:later", args);
		await new Promise((resolve) => setTimeout(resolve, 100));
		await fetch(args.url);
		await scheduling;
	} });`))
	go func() {
		for _, isFrozen := range []bool{true, false} {
			request := mock.receive()
			store.isFrozen.Store(isFrozen)
			request.status <- http.StatusOK
		}
	}()
	f.requireAction(f.admin, "app:later", object{"url": mock.url}, "null")
	require.Len(t, f.listJobs(), 1)
}

func TestEachStepOfAJobCommitsOnceDespiteUnknownOutcomes(t *testing.T) {
	runInBothLanguages(t, loseCommitReplies, func(f *fixture) {
		mock := startMockService(f.T)
		require.JSONEq(f, "{}", f.sendAsAdmin(http.MethodPost, job.ResumePath, ""))
		ids := fmt.Sprintf("[%q]", f.schedulePost(mock.url))
		for range 3 {
			mock.receive().status <- http.StatusBadGateway
		}
		require.Equal(f, 3, f.waitForState(jobstore.Failed).FailureCount)
		f.waitForMetric(`readset_scheduled_mutations_total{outcome="failed"} 1`)
		require.JSONEq(f, "{}", f.sendAsAdmin(http.MethodPost, job.RetryPath, ids))
		mock.receive()
		require.JSONEq(f, "{}", f.sendAsAdmin(http.MethodPost, job.CancelPath, ids))
		require.Empty(f, f.listJobs())
		require.Empty(f, mock.requests)
	})
}

func TestRecurringActionRunsDespiteUnknownOutcomes(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	loseCommitReplies(&config)
	f, mock := startServer(t, config), startMockService(t)
	f.deployPoller(mock.url, "{}", "a")
	first := mock.receive()
	first.status <- http.StatusOK
	require.NotEqual(t, first.key, mock.receive().key)
}
