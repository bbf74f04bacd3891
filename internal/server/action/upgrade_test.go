package action_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/servertest"
)

// nestedPath identifies the request of the action that billing:abandonCall starts and does not wait for.
const nestedPath = "/nested"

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
	readset.InternalAction(app, "billing:describe", func(ctx *readset.ActionContext, _ struct{}) (string, error) {
		subject, _ := ctx.GetSubject()
		return version + " " + subject, nil
	})
	readset.InternalQuery(app, "billing:echo", func(_ *readset.QueryContext, args nameArguments) (string, error) { return args.Name, nil })
	readset.InternalAction(app, "billing:postWithoutTimeout", func(ctx *readset.ActionContext, args urlArguments) (string, error) {
		client := ctx.NewHTTPClient()
		client.Timeout = 0
		response, err := client.Post(args.URL, "", nil)
		if err != nil {
			return "", err
		}
		return response.Status, response.Body.Close()
	})
	readset.Action(app, "billing:postTwice", func(ctx *readset.ActionContext, args urlArguments) (string, error) {
		if _, err := post(ctx, args); err != nil {
			return "", err
		}
		return readset.RunAction[string](ctx, "billing:postWithoutTimeout", args)
	})
	readset.Action(app, "billing:abandonCall", func(ctx *readset.ActionContext, args urlArguments) (string, error) {
		if _, err := post(ctx, args); err != nil {
			return "", err
		}
		go func() {
			_, _ = readset.RunAction[string](ctx, "billing:postWithoutTimeout", urlArguments{args.URL + nestedPath})
		}()
		return post(ctx, args)
	})
	readset.Action(app, "billing:callAll", callAllOperations)
	readset.Mutation(app, "billing:schedule", func(ctx *readset.MutationContext, args urlArguments) (string, error) {
		return ctx.RunAfter(0, "billing:charge", args)
	})
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	config.JobLeaseDuration = time.Hour
	return config
}

// callAllOperations posts to a URL, and then makes each kind of call that needs a Go function.
func callAllOperations(ctx *readset.ActionContext, args urlArguments) (results []any, _ error) {
	_, err := post(ctx, args)
	addResult := func(result any, callErr error) { results, err = append(results, result), errors.Join(err, callErr) }
	charges := idArguments{"charges"}
	addResult(readset.RunMutation[int](ctx, "app:increment", charges))
	addResult(readset.RunMutation[int](ctx, "app:increment", charges, readset.IdempotencyKey("key")))
	addResult(readset.RunMutation[int](ctx, "app:increment", charges, readset.IdempotencyKey("key")))
	addResult(readset.RunQuery[int](ctx, "app:count", charges))
	addResult(readset.RunAction[string](ctx, "billing:describe", nil))
	_, thrown := readset.RunMutation[int](ctx, "app:increment", idArguments{"refused"})
	if refusal, isForCaller := errors.AsType[*readset.Error](thrown); isForCaller {
		addResult(refusal.Message, nil)
	}
	text, echoErr := readset.RunQuery[string](ctx, "billing:echo", nameArguments{strings.Repeat("x", kv.MaxValueBytes+1<<20)})
	addResult(len(text), echoErr)
	_, scheduleErr := ctx.RunAfter(time.Hour, "app:increment", charges)
	return results, errors.Join(err, scheduleErr)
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

// startOvertakenAction calls an action as the user ann, and upgrades the Go app while the action waits for its first request.
// finish lets it continue, and returns its answer.
func startOvertakenAction(t *testing.T, config server.Config, name string) (upgraded *fixture, finish func() string) {
	old, mock := startServer(t, newBillingConfig(t, config, "1")), startMockService(t)
	answers := make(chan string, 1)
	body := fmt.Sprintf(`{"function": %q, "args": {"url": %q}, "requestId": %q}`, name, mock.url, protocol.NewRequestID())
	go func() {
		answers <- old.send(http.MethodPost, protocol.ActionPath, body, "Authorization", "Bearer "+old.signToken("ann")).body
	}()
	request := mock.receive()
	return old.upgradeGoApp(), func() string {
		request.status <- http.StatusOK
		return receive(t, answers)
	}
}

// It is not parallel: under the race detector its large call computes for seconds, within transactions that time out after 10 s.
func TestClientsActionThatAGoUpgradeOvertakesCallsTheNewCodeOnce(t *testing.T) {
	for name, adjust := range map[string]func(*server.Config){"no fault": func(*server.Config) {}, "lost replies": loseCommitReplies} {
		t.Run(name, func(t *testing.T) {
			config := servertest.NewConfig()
			adjust(&config)
			upgraded, finish := startOvertakenAction(t, config, "billing:callAll")
			startServer(t, upgraded.config) // competes for the calls
			require.Contains(t, finish(), `"value":[1,2,2,2,"2 ann","refused",5242880]`)
			require.Contains(t, upgraded.countCharges(), `"value":2`)
			require.Len(t, upgraded.listJobs(), 1)
		})
	}
}

func TestCallThatNoServerTakesFailsAndIsNeverMade(t *testing.T) {
	t.Parallel()
	upgraded, finish := startOvertakenAction(t, servertest.NewConfig(), "billing:charge")
	upgraded.stop()
	require.Contains(t, finish(), "does not have the current version")
	require.Empty(t, upgraded.readForwardingKeys())
}

func (f *fixture) readForwardingKeys() []kv.Pair {
	prefix := keyspace.ClusterState.NewKey('f')
	at, err := f.config.Store.GetFreshStamp(time.Minute)
	require.NoError(f, err)
	results, err := f.config.Store.Read(at, []kv.ReadRange{{Span: kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}}}, time.Minute)
	require.NoError(f, err)
	return results[0].Pairs
}
