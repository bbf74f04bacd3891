package action_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/servertest"
)

func TestAdminJobsAndAnonymousCallersHaveTheirOwnIdempotencyKeys(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	store := config.Store.(*kvtest.Store)
	store.SetClusterVersion(clusterversion.CallerKinds - 1)
	f := startServer(t, config)
	require.NoError(t, f.deployModule("app", `
		export const echo = mutation({ args: { text: v.string() }, handler: (_, { text }) => text });
		const args = { text: v.string(), key: v.string() };
		export const echoOnce = action({ args, handler: async (ctx, { text, key }) => {
			const result = await ctx.runMutation("app:echo", { text }, { idempotencyKey: key });
			console.log(text + " got " + result);
			return result;
		} });
		export const schedule = mutation({ args, handler: (ctx, args) => ctx.scheduler.runAfter(0, "app:echoOnce", args) });`))
	anonymous := f.connect("")
	requireResult := func(caller *client.Client, key, text, expected string) {
		t.Helper()
		f.requireAction(caller, "app:echoOnce", object{"key": key, "text": text}, fmt.Sprintf("%q", expected))
	}
	requireResult(f.admin, "old", "before", "before")
	requireResult(anonymous, "old", "again", "before") // as on a server of the previous release

	store.SetClusterVersion(clusterversion.CallerKinds)
	requireResult(f.admin, "old", "again", "before")
	requireResult(anonymous, "old", "again", "before")
	_, err := f.admin.Mutate(t.Context(), "app:schedule", object{"key": "new", "text": "job"})
	require.NoError(t, err)
	f.waitUntil(func() bool { return len(f.listJobs()) == 0 })
	require.Contains(t, f.log.String(), "job got job")
	requireResult(anonymous, "new", "anonymous", "anonymous")
	requireResult(f.admin, "new", "admin", "admin")
	requireResult(anonymous, "new", "again", "anonymous")
	requireResult(f.admin, "new", "again", "admin")

	store.SetClusterVersion(clusterversion.ActionRecords)
	requireResult(f.admin, "new", "again", "admin") // that result has no hash of its arguments
}

func TestOnlyALaterAttemptOfAJobMayChangeTheArgumentsOfAKey(t *testing.T) {
	t.Parallel()
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", `
		export const echo = mutation({ args: { draw: v.number() }, handler: (_, { draw }) => draw });
		const args = { callCount: v.number(), key: v.optional(v.string()) };
		export const repeat = action({ args, retry: { maxAttempts: 2, initialBackoffMs: 1 }, handler: async (ctx, { callCount, key }) => {
			let isFirstAttempt = false;
			for (let index = 0; index < callCount; index++) {
				const draw = Math.random();
				isFirstAttempt = (await ctx.runMutation("app:echo", { draw }, { idempotencyKey: key ?? ctx.jobId })) === draw;
			}
			if (isFirstAttempt) throw new Error("the first attempt fails");
		} });
		export const schedule = mutation({ args, handler: (ctx, args) => ctx.scheduler.runAfter(0, "app:repeat", args) });`))
	schedule := func(arguments object) {
		_, err := f.admin.Mutate(t.Context(), "app:schedule", arguments)
		require.NoError(t, err)
	}
	schedule(object{"callCount": 1, "key": "shared"})
	f.waitUntil(func() bool { return len(f.listJobs()) == 0 })
	for _, arguments := range []object{{"callCount": 1, "key": "shared"}, {"callCount": 2}} {
		schedule(arguments)
		failed := f.waitForState(jobstore.Failed)
		require.Contains(t, failed.Error.Message, "under this idempotency key with other args")
		f.sendAsAdmin(http.MethodPost, job.CancelPath, fmt.Sprintf("[%q]", failed.ID))
	}
}
