package action_test

import (
	"errors"
	"fmt"
	"strings"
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
		"call":              `[1, 2, 3].forEach(async () => { await read(); await schedule(); });`,
		"fetch":             `[1, 2, 3].forEach(async () => { await (await fetch(url + "/echo")).text(); await schedule(); });`,
		"caught":            `[1, 2, 3].forEach(async () => { try { await read(); await schedule(); } catch {} });`,
		"catch":             `[1, 2, 3].forEach(() => (async () => { await read(); await schedule(); })().catch(console.error));`,
		"nested":            `void (async () => { await read(); [1, 2, 3].map(async () => { await read(); await schedule(); }); })();`,
		"large heap":        `globalThis.buffer = new Uint8Array(40 << 20); [1, 2, 3].forEach(async () => { await read(); await schedule(); });`,
		"after a failure":   `[1, 2, 3].forEach(() => ctx.runQuery("app:missing").catch(async () => { await read(); await schedule(); }));`,
		"all":               `Promise.all([1, 2, 3].map(async () => { await read(); await schedule(); }));`,
		"allSettled":        `Promise.allSettled([1, 2, 3].map(async () => { await read(); await schedule(); }));`,
		"then":              `[1, 2, 3].forEach(() => read().then(schedule));`,
		"then with a catch": `[1, 2, 3].forEach(() => (async () => read())().then(read).then(schedule).catch(console.error));`,
		"bound callback":    `[1, 2, 3].forEach(() => Promise.all([read()]).then(schedule.bind(null)));`,
		"finally":           `[1, 2, 3].forEach(() => fetch(url + "/echo").finally(schedule));`,
		"early signal":      `for (const _ of [1, 2, 3]) await new Promise(async (resolve) => { resolve(); await read(); await schedule(); });`,
		"async generator":   `void (async () => { for await (const _ of (async function* () { for (const n of [1, 2, 3]) yield read(); })()) await schedule(); })();`,
		"timeout":           `[1, 2, 3].forEach(async () => { await fetch(url + "/hang", { signal: AbortSignal.timeout(1) }).catch(schedule); });`,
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
		"loser of a race":              {`await Promise.race([(async () => { for (;;) { await read(); await schedule(); } })(), 0]);`, true},
		"loser with a catch":           {`await Promise.race([(async () => { for (;;) await read(); })().catch(() => {}), 0]);`, true},
		"loser that retries":           {`await Promise.race([(async () => { await read(); for (;;) await schedule().catch(() => {}); })(), 0]);`, true},
		"loser that fetches":           {`await Promise.race([(async () => { await fetch(url + "/hang"); await schedule(); })(), 0]);`, true},
		"loop with a timer":            {`void (async () => { for (;;) { await read(); await sleep(1e6); await schedule(); } })();`, true},
		"guarded loop in try":          {`void (async () => { if (!url) return; try { while (true) { await sleep(1e6); await schedule(); } } catch {} })();`, true},
		"helper of a loop":             {`const beat = async () => { await sleep(1e6); await schedule(); }; void (async () => { for (;;) await beat(); })();`, true},
		"loop of an element":           {`[1].forEach(async () => { try { for (;;) { await sleep(1e6); await schedule(); } } catch {} });`, true},
		"loop with a flag":             {`let isDone = false; void (async () => { while (!isDone) await sleep(1e6); })(); await read(); isDone = true;`, true},
		"recursive heartbeat":          {`const beat = async () => { await sleep(1e6); await schedule(); void beat(); }; void beat();`, true},
		"unused deadline":              {`sleep(1e6).then(() => { throw new Error("deadline"); }); await read();`, true},
		"timeout in an executor":       {`await Promise.race([read(), new Promise(async (_, reject) => { await sleep(1e6); reject(); })]);`, true},
		"idle callback beside timers":  {`new Promise(() => {}).then(schedule); setInterval(() => {}, 1); setTimeout(schedule, 1e6);`, true},
		"idle callback beside a fetch": {`sleep(1e6).then(schedule); fetch(url + "/hang", { signal: new AbortController().signal });`, true},
		"fetch with a fallback": {`await new Promise((resolve) => {
			setTimeout(resolve, 1);
			fetch(url + "/hang", { signal: new AbortController().signal }).then((response) => resolve(response.status));
		});`, false},
		"elements after a rejection": {`await Promise.all([Promise.reject(), ...[1].map(async () => { await sleep(1e6); await schedule(); })]).catch(() => {});`, true},
		"hedged requests":            {`await new Promise((resolve) => [0, 1e6].forEach(async (delayMs) => { await sleep(delayMs); resolve(await (delayMs ? schedule() : read())); }));`, true},
		"stopped pollers":            {`let isDone = false; [1].map(async () => { while (!isDone) await sleep(1e6); }); await read(); isDone = true;`, true},
		"elements that lose a race":  {`await Promise.race([Promise.all([1].map(async () => { await sleep(1e6); await schedule(); })), 0]);`, false},
		"unresumable callback":       {`new Promise(() => {}).then(schedule);`, true},
		"timeout of a race":          {`await Promise.race([read(), sleep(1e6).then(schedule), (async () => { await sleep(1e6); await schedule(); })()]);`, false},
		"loser of any":               {`await Promise.any([sleep(1e6).then(schedule).finally(schedule), 0]);`, false},
		"losers in allSettled":       {`await Promise.race([Promise.allSettled([Promise.all([sleep(1e6).then(schedule)])]), 0]);`, false},
		"loser in a large heap": {`globalThis.buffer = new Uint8Array(40 << 20);
			await Promise.race([(async () => { await Promise.all([sleep(1e6).then(schedule)]); })(), 0]);`, false},
		"loser of a custom race": {`await new Promise((resolve) => { sleep(1e6).then(schedule).then(resolve).finally(schedule); resolve(); });`, false},
		"loser of a custom timeout": {`await new Promise((resolve, reject) => {
			const timer = setTimeout(reject, 1);
			sleep(1e6).then(schedule).then((value) => { clearTimeout(timer); resolve(value); });
		}).catch(() => {});`, false},
		"interval": {`setInterval(schedule, 1); void (async () => { for (let count = 0; count < 20; count++) await read(); })();`, false},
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

func TestDroppedTimerIsLoggedOnceForRepeatedRuns(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		body          string
		expectedCount int
	}{
		"loser of a race": {`await Promise.race([read(), sleep(1e6).then(schedule)]);`, 1},
		"catch callback":  {`new Promise((_, reject) => setTimeout(reject, 1e6)).catch(schedule);`, 1},
		"queue":           {`const queue = [schedule]; setTimeout(() => queue.pop()(), 1e6);`, 1},
		"interval":        {`setInterval(schedule, 1e6);`, 1},
		"cleared timer":   {`clearTimeout(setTimeout(schedule, 1e6)); await sleep(1);`, 0},
		"fetch deadline":  {`await (await fetch(url + "/echo", { signal: AbortSignal.timeout(1e6) })).text();`, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := deployHandler(t, "", test.body)
			for range 2 {
				f.requireAction(f.admin, "app:run", nil, "null")
				require.Equal(t, test.expectedCount, strings.Count(f.log.String(), "ended with a pending timer"))
			}
		})
	}
}

func TestActionFailsIfNothingHandlesACallAfterItsEnd(t *testing.T) {
	t.Parallel()
	f := deployHandler(t, "", `await Promise.race([read().then(() => { schedule(); }), 0]);`)
	require.Contains(t, f.requireFailure(f.admin, "app:run", nil, errorcode.FunctionError).Message, "the action has ended, so this call was not made")
	require.Empty(t, f.listJobs())
}

func TestEndlessLoopWithoutAwaitEndsAtTheTimeout(t *testing.T) {
	t.Parallel()
	f := deployHandler(t, "timeoutMs: 200,", `void (async () => { for (;;) await read(); })();`)
	f.requireFailure(f.admin, "app:run", nil, errorcode.FunctionTimeout)
}

// Each is in the state of a heartbeat or a deadline of TestActionEndsBeforeCodeThatItAbandons.
func TestKnownIssueActionDropsCodeThatWaitsOnlyForATimer(t *testing.T) {
	t.Parallel()
	for _, body := range []string{
		`void (async () => { await sleep(1e4); await schedule(); })();`,
		`sleep(1e4).then(schedule);`,
		`[1, 2, 3].forEach(async () => { await sleep(1e4); await schedule(); });`,
	} {
		f := deployHandler(t, "", body)
		_, err := f.admin.RunAction(t.Context(), "app:run", nil)
		var violation error
		if err == nil && len(f.listJobs()) == 0 {
			violation = errors.New("the action succeeded, and scheduled no job")
		}
		knownissue.ExpectFailure(t, violation)
	}
}

// The errors have more than the limit of a heap in all.
func TestActionKeepsOnlyTheErrorsOfCallsThatItRefersTo(t *testing.T) {
	t.Parallel()
	f := deployHandler(t, "", `const first = await ctx.runQuery("app:missing").catch((error) => error);
		for (let count = 0; count < 300; count++) await ctx.runQuery("app:missing").catch((error) => { error.buffer = new ArrayBuffer(2 << 20); });
		throw first;`)
	require.Contains(t, f.requireFailure(f.admin, "app:run", nil, errorcode.FunctionError).Message, "app:missing")
}
