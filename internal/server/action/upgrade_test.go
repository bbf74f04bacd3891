package action_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/servertest"
	"github.com/readset/readset/internal/testing/knownissue"
)

// newBillingConfig has a Go app whose action billing:charge posts to a URL, and then increments the counter "charges".
func newBillingConfig(t *testing.T, config server.Config, version string) server.Config {
	app := newGoApp()
	app.Version = version
	readset.Action(app, "billing:charge", func(ctx *readset.ActionContext, args urlArguments) (float64, error) {
		if _, err := post(ctx, args); err != nil {
			return 0, err
		}
		return readset.RunMutation[float64](ctx, "app:increment", idArguments{"charges"})
	}, readset.Retry(readset.RetryPolicy{MaxAttempts: 1}))
	readset.Mutation(app, "billing:schedule", func(ctx *readset.MutationContext, args urlArguments) (string, error) {
		return ctx.RunAfter(0, "billing:charge", args)
	})
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	config.JobLeaseDuration = time.Hour
	return config
}

// upgradeGoApp starts a server of version 2 beside f, and activates it.
func (f *fixture) upgradeGoApp() *fixture {
	upgraded := startServerWithoutWaiting(f.T, newBillingConfig(f.T, f.config, "2"))
	f.waitUntil(func() bool { // until the server has announced its version
		return upgraded.server.DeployGoVersion(f.Context(), "2", catalog.DeployOptions{}, func(string) {}) == nil
	})
	require.NoError(f, upgraded.server.WaitUntilReady(f.Context()))
	return upgraded
}

func (f *fixture) countCharges() string {
	return f.sendAsAdmin(http.MethodPost, "/v1/query", `{"function": "app:count", "args": {"id": "charges"}}`)
}

func TestJobThatAGoUpgradeOvertakesRunsAgainWithoutAFailure(t *testing.T) {
	t.Parallel()
	old, mock := startServer(t, newBillingConfig(t, servertest.NewConfig(), "1")), startMockService(t)
	_, err := old.admin.Mutate(t.Context(), "billing:schedule", object{"url": mock.url})
	require.NoError(t, err)
	first := mock.receive()
	upgraded := old.upgradeGoApp()
	first.status <- http.StatusOK
	second := mock.receive()
	require.Equal(t, first.key, second.key)
	require.Zero(t, upgraded.waitForState(jobstore.Running).FailureCount)
	second.status <- http.StatusOK
	upgraded.waitUntil(func() bool { return len(upgraded.listJobs()) == 0 })
	require.Contains(t, upgraded.countCharges(), `"value":1`)
}

func TestServerWithoutTheActiveGoCodeLeasesNoAction(t *testing.T) {
	t.Parallel()
	active, mock := startServer(t, newBillingConfig(t, servertest.NewConfig(), "1")), startMockService(t)
	require.NoError(t, active.deployModule("script", fmt.Sprintf(`
		export const charge = action(async () => (await fetch(%q)).ok);
		export const nothing = mutation(() => {});
		export const schedule = mutation(async (ctx) => {
			await ctx.scheduler.runAfter(0, "script:charge");
			await ctx.scheduler.runAfter(100, "script:nothing");
		});`, mock.url)))
	active.stop()
	waiting := startServerWithoutWaiting(t, newBillingConfig(t, active.config, "2"))
	plainConfig := active.config
	plainConfig.GoApp = nil
	plain := startServer(t, plainConfig)
	_, err := plain.admin.Mutate(t.Context(), "script:schedule", nil)
	require.NoError(t, err)
	require.Equal(t, "script:charge", plain.waitForState(jobstore.Pending).Function)
	require.Empty(t, mock.requests)
	require.NotContains(t, waiting.send(http.MethodGet, "/metrics", "").body, "readset_scheduled_mutations_total{")
	startServer(t, active.config)
	mock.receive().status <- http.StatusOK
}

func TestKnownIssueGoUpgradeFailsTheNextCallOfAClientsAction(t *testing.T) {
	t.Parallel()
	old, mock := startServer(t, newBillingConfig(t, servertest.NewConfig(), "1")), startMockService(t)
	answers := make(chan string, 1)
	go func() {
		answers <- old.sendAction("billing:charge", fmt.Sprintf(`{"url": %q}`, mock.url), protocol.NewRequestID())
	}()
	request := mock.receive()
	upgraded := old.upgradeGoApp()
	request.status <- http.StatusOK
	answered := receive(t, answers)
	var violation error
	if !strings.Contains(upgraded.countCharges(), `"value":1`) {
		require.Contains(t, answered, "does not have the current version")
		violation = fmt.Errorf("the charge was not recorded: %s", answered)
	}
	knownissue.ExpectFailure(t, violation)
}
