package action_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/servertest"
	"github.com/readset/readset/internal/testing/knownissue"
)

// deployHandler starts a server whose action app:run has the handler with that body. Each call of schedule() adds a job.
func deployHandler(t *testing.T, options, body string) *fixture {
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", fmt.Sprintf(`export const read = query(() => null), later = mutation(() => null);
		export const run = action({ %s handler: async (ctx) => {
			const url = %q, read = () => ctx.runQuery("app:read"), schedule = () => ctx.scheduler.runAfter(1e9, "app:later");
			const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
			%s
		} });`, options, startEchoService(t), body)))
	return f
}

func TestActionCompletesAsyncFunctionsThatItDoesNotAwait(t *testing.T) {
	t.Parallel()
	for name, body := range map[string]string{
		"call":       `[1, 2, 3].forEach(async () => { await read(); await schedule(); });`,
		"fetch":      `[1, 2, 3].forEach(async () => { await (await fetch(url + "/echo")).text(); await schedule(); });`,
		"caught":     `[1, 2, 3].forEach(async () => { try { await read(); await schedule(); } catch {} });`,
		"catch":      `[1, 2, 3].forEach(() => (async () => { await read(); await schedule(); })().catch(console.error));`,
		"nested":     `void (async () => { await read(); [1, 2, 3].map(async () => { await read(); await schedule(); }); })();`,
		"large heap": `globalThis.buffer = new Uint8Array(40 << 20); [1, 2, 3].forEach(async () => { await read(); await schedule(); });`,
		"timeout":    `[1, 2, 3].forEach(async () => { await fetch(url + "/hang", { signal: AbortSignal.timeout(1) }).catch(schedule); });`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := deployHandler(t, "", body)
			f.requireAction(f.admin, "app:run", nil, "null")
			require.Len(t, f.listJobs(), 3)
			require.NotContains(t, f.log.String(), "is an await missing?")
		})
	}
}

func TestActionEndsBeforeCodeThatItAbandons(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		body       string
		hasWarning bool
	}{
		"loser of a race":    {`await Promise.race([(async () => { for (;;) { await read(); await schedule(); } })(), 0]);`, true},
		"loser with a catch": {`await Promise.race([(async () => { for (;;) await read(); })().catch(() => {}), 0]);`, true},
		"loser that retries": {`await Promise.race([(async () => { await read(); for (;;) await schedule().catch(() => {}); })(), 0]);`, true},
		"loser that fetches": {`await Promise.race([(async () => { await fetch(url + "/hang"); await schedule(); })(), 0]);`, true},
		"loop with a timer":  {`void (async () => { for (;;) { await read(); await sleep(1e6); await schedule(); } })();`, true},
		"interval":           {`setInterval(schedule, 1); void (async () => { for (let count = 0; count < 20; count++) await read(); })();`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := deployHandler(t, "", test.body)
			f.requireAction(f.admin, "app:run", nil, "null")
			require.Empty(t, f.listJobs())
			if test.hasWarning {
				require.Contains(t, f.log.String(), "is an await missing?")
			}
		})
	}
}

func TestActionFailsIfNothingHandlesACallAfterItsEnd(t *testing.T) {
	t.Parallel()
	for _, body := range []string{`read().then(schedule);`, `Promise.all([1, 2].map(async () => { await read(); await schedule(); }));`} {
		f := deployHandler(t, "", body)
		require.Contains(t, f.requireFailure(f.admin, "app:run", nil, errorcode.FunctionError).Message, "the action has ended, so this call was not made")
		require.Empty(t, f.listJobs())
	}
}

func TestEndlessLoopWithoutAwaitEndsAtTheTimeout(t *testing.T) {
	t.Parallel()
	f := deployHandler(t, "timeoutMs: 200,", `void (async () => { for (;;) await read(); })();`)
	f.requireFailure(f.admin, "app:run", nil, errorcode.FunctionTimeout)
}

// The callbacks are in the states of the loop with a timer and of the losers in TestActionEndsBeforeCodeThatItAbandons.
func TestKnownIssueActionDropsACallbackThatLooksAbandoned(t *testing.T) {
	t.Parallel()
	for _, body := range []string{
		`[1, 2, 3].forEach(async () => { await sleep(10); await schedule(); });`,
		`Promise.allSettled([1, 2, 3].map(async () => { await read(); await schedule(); }));`,
	} {
		f := deployHandler(t, "", body)
		_, err := f.admin.RunAction(t.Context(), "app:run", nil)
		var violation error
		if jobCount := len(f.listJobs()); err == nil && jobCount != 3 {
			violation = fmt.Errorf("the action succeeded, and scheduled %d of 3 jobs", jobCount)
		}
		knownissue.ExpectFailure(t, violation)
	}
}
