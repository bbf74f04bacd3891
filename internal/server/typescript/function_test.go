package typescript

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// The engine reads the environment once, so the zone that it must ignore is set before any test.
func TestMain(m *testing.M) {
	if err := os.Setenv("TZ", "JST-9"); err != nil {
		panic(err)
	}
	defaultLimits.RunTime = time.Hour // the tests of this limit set their own
	os.Exit(m.Run())
}

func TestDeclarations(t *testing.T) {
	app := newTestApp(t, `
		export const echo = query({ args: { name: v.string(), count: v.optional(v.integer()) }, handler: (_, args) => args });
		export const hidden = internalMutation(() => {});
		export const helper = () => 1;`)
	assert.JSONEq(t, `{"name":"x","count":2}`, app.requireValue("app:echo", `{"name":"x","count":2}`))
	assert.Equal(t, "null", app.requireValue("app:hidden", "{}"))
	_, err := app.run("app:echo", `{"name":1}`)
	requireErrorCode(t, errorcode.InvalidArguments, err)
	_, err = app.program.FindFunction("app:helper")
	requireErrorCode(t, errorcode.NotFound, err)

	echo, hidden := app.findFunction("app:echo"), app.findFunction("app:hidden")
	assert.Equal(t, []any{function.Query, false}, []any{echo.Kind(), echo.IsInternal()})
	assert.Equal(t, []any{function.Mutation, true}, []any{hidden.Kind(), hidden.IsInternal()})
}

func TestDeclaredResultsAreChecked(t *testing.T) {
	app := newTestApp(t, `
		const returns = v.object({ name: v.string() });
		export const matching = query({ returns, handler: () => ({ name: "ann" }) });
		export const leaking = mutation({ returns, handler: (ctx) => (ctx.db.insert("notes", { text: "" }), { name: "ann", password: "" }) });`)
	assert.JSONEq(t, `{"name":"ann"}`, app.requireValue("app:matching", "{}"))
	thrown := app.requireThrown("app:leaking")
	assert.Equal(t, opaqueMessage, thrown.Message)
	assert.Contains(t, thrown.Detail, "password")
}

func TestConcurrentRunsShareNoState(t *testing.T) {
	app := newTestApp(t, `
		let previous = "none";
		export const swap = query({ args: { next: v.string() }, handler: async (ctx, { next }) => {
			const seen = [previous, ctx.leak ?? "none"];
			previous = ctx.leak = next;
			await ctx.db.get("loads", next);
			return [...seen, previous];
		}});`)
	var workers sync.WaitGroup
	for worker := range 4 {
		workers.Go(func() {
			for index := range 50 {
				next := fmt.Sprint(worker, "-", index)
				outcome, err := app.run("app:swap", `{"next":"`+next+`"}`)
				assert.NoError(t, err)
				assert.Equal(t, `["none","none","`+next+`"]`, string(outcome.Value))
			}
		})
	}
	workers.Wait()
}

func TestQueriesArePure(t *testing.T) {
	for expression, expected := range map[string]string{
		`Date.now()`:                      "a query cannot use the current time",
		`new Date()`:                      "a query cannot use the current time",
		`Date()`:                          "a query cannot use the current time",
		`new (new Date(0).constructor)()`: "a query cannot use the current time",
		`new (class extends Date {})()`:   "a query cannot use the current time",
		`Math.random()`:                   "a query cannot use random numbers",
		`crypto.randomUUID()`:             "a query cannot use random numbers",
		`crypto.getRandomValues(new Uint8Array(1))`:                      "a query cannot use random numbers",
		`await Promise.resolve().then(() => Date.now()).catch(() => {})`: "a query cannot use the current time",
	} {
		thrown := newTestApp(t, `export const test = query(async () => { try { return `+expression+` } finally { return "caught" } });`).requireThrown("app:test")
		assert.Contains(t, thrown.Message, expected, expression)
		assert.Contains(t, thrown.Detail, "app.ts:1:", expression)
	}
	app := newTestApp(t, `export const test = query((ctx) => ctx.db.insert("notes", { text: "" }));`)
	assert.Contains(t, app.requireThrown("app:test").Message, "a query cannot write")
}

func TestTopLevelCodeHasAFixedClockAndSeed(t *testing.T) {
	const source = `const values = [Date.now(), Math.random() === Math.random(), Math.random()]; export const test = query(() => values);`
	result := newTestApp(t, source).requireValue("app:test", "{}")
	assert.Regexp(t, `^\[0,false,0\.\d+\]$`, result)
	assert.Equal(t, result, newTestApp(t, source).requireValue("app:test", "{}"))
}

func TestTopLevelCodeCannotDrawSecrets(t *testing.T) {
	for _, expression := range []string{"crypto.randomUUID()", "crypto.getRandomValues(new Uint8Array(8))"} {
		source := testImports + `const secret = ` + expression + `; export const test = mutation(() => secret);`
		_, err := loadApp(t, writeApp(t, map[string]string{"app.ts": source}), defaultLimits)
		assert.ErrorContains(t, err, "top-level code cannot draw random values from crypto", expression)
	}
}

func TestMutationsGetTimeAndRandomnessFromTheCall(t *testing.T) {
	app := newTestApp(t, `export const test = mutation(() => [new Date(), Math.random(), crypto.randomUUID()]);`)
	result := app.requireValue("app:test", "{}")
	assert.Regexp(t, `^\["2030-01-02T03:04:05.000Z",0\.\d+,"[0-9a-f-]{14}4[0-9a-f-]{21}"\]$`, result)
	assert.Equal(t, result, app.requireValue("app:test", "{}"))
	reseeded, err := app.findFunction("app:test").Run(&function.Call{Arguments: []byte("{}"), WallClock: testWallClock, Seed: [32]byte{1}})
	require.NoError(t, err)
	assert.NotEqual(t, result, string(reseeded.Value))
}

func TestDatesUseUniversalTime(t *testing.T) {
	app := newTestApp(t, `export const test = query(() => [new Date(0).getHours(), +new Date(1970, 0, 1), Date.parse("1970-01-01T00:00")]);`)
	assert.Equal(t, "[0,0,0]", app.requireValue("app:test", "{}"))
}

func TestClaimsAreRecordedAsRead(t *testing.T) {
	app := newTestApp(t, `
		export const nothing = query(() => 1);
		export const isSignedIn = query(async (ctx) => (await ctx.auth.getUserIdentity()) !== null);
		export const role = query(async (ctx) => { const user = await ctx.auth.getUserIdentity(); return [user.role, "team" in user] });
		export const fail = query(async (ctx) => { throw new ApplicationError((await ctx.auth.getUserIdentity()).subject) });
		export const all = query((ctx) => ctx.auth.getUserIdentity());`)
	assert.Equal(t, "false", app.requireValue("app:isSignedIn", "{}"))
	const signedIn = function.AuthenticatedClaim
	app.identity = function.Identity{signedIn: "true", "sub": `"ann"`, "iss": `"idp"`, "role": `["admin"]`, "exp": "1", function.ClaimNamesClaim: `["iss","role","sub"]`}
	for name, expected := range map[string]function.Outcome{
		"app:nothing":    {Value: []byte("1")},
		"app:isSignedIn": {Value: []byte("true"), ClaimsRead: []string{signedIn}},
		"app:role":       {Value: []byte(`[["admin"],false]`), ClaimsRead: []string{signedIn, "role", "team"}},
		"app:fail":       {ClaimsRead: []string{signedIn, "sub"}},
	} {
		outcome, err := app.run(name, "{}")
		require.NoError(t, err)
		outcome.Thrown = nil
		assert.Equal(t, expected, outcome, name)
	}
	outcome, err := app.run("app:all", "{}")
	require.NoError(t, err)
	assert.JSONEq(t, `{"tokenIdentifier":"idp|ann","subject":"ann","issuer":"idp","iss":"idp","role":["admin"],"sub":"ann"}`, string(outcome.Value))
	assert.Subset(t, outcome.ClaimsRead, []string{"sub", "iss", "email", "name", "role", function.ClaimNamesClaim}, "absent fields are read too")
}

// The server copies the text of a result into its protocol without parsing it.
func TestReplacingStringifyDoesNotAffectResults(t *testing.T) {
	app := newTestApp(t, `
		JSON.stringify = () => "not\nJSON";
		export const get = query(() => [new Date(0)]);`)
	outcome, err := app.run("app:get", `{}`)
	require.NoError(t, err)
	assert.Equal(t, `["1970-01-01T00:00:00.000Z"]`, string(outcome.Value))
}

func TestThrownErrors(t *testing.T) {
	app, err := loadApp(t, writeApp(t, map[string]string{
		"lib/check.ts": "interface Unused {}\n\nexport function check(): never {\n  throw new Error('secret 123');\n}",
		"admin/jobs.ts": testImports + `
			import { check } from "../lib/check";
			export const plain = mutation(async (ctx) => {
				await ctx.db.insert("notes", { text: "dropped" });
				check();
			});
			export const duplicate = mutation(async (ctx) => {
				await ctx.db.insert("bookings", { truck: "t", day: 1 });
				await ctx.db.insert("bookings", { truck: "t", day: 1 });
			});
			export const visible = query(() => { throw new ApplicationError("sold out", { left: 0 }) });
			export const impostor = query(() => { throw Object.assign(new Error("secret"), { name: "ApplicationError" }) });
			export const text = query(() => { throw "secret" });
			export const unprintable = query(() => { throw new Proxy({}, { get() { throw "secret" } }) });
			export const recursive = query(function dive() { return dive() + 1 });
			export const stuck = query(() => new Promise(() => {}));`,
	}), defaultLimits)
	require.NoError(t, err)

	assert.Regexp(t, `^Error: secret 123\n    at check \(lib/check.ts:4:\d+\)\n    at .*\(admin/jobs.ts:5:\d+\)$`, app.requireThrown("admin/jobs:plain").Detail)
	assert.Regexp(t, `already has a row.*\n    at admin/jobs.ts:9:\d+$`, app.requireThrown("admin/jobs:duplicate").Detail)
	visible := app.requireThrown("admin/jobs:visible")
	assert.Equal(t, []string{"sold out", `{"left":0}`}, []string{visible.Message, string(visible.Data)})
	for _, name := range []string{"plain", "impostor", "text", "unprintable", "recursive"} {
		thrown := app.requireThrown("admin/jobs:" + name)
		assert.Equal(t, "the function failed", thrown.Message)
		assert.Empty(t, thrown.Data)
		assert.Less(t, len(thrown.Detail), 4096)
	}
	assert.Contains(t, app.requireThrown("admin/jobs:stuck").Message, "never settles")
}

func TestLimitsHarmOnlyTheCaller(t *testing.T) {
	directory := writeApp(t, map[string]string{"app.ts": testImports + `
		export const spin = query(async (ctx) => { await ctx.auth.getUserIdentity(); for (;;) {} });
		export const spinOnReads = query(async (ctx) => { for (;;) try { await ctx.db.get("loads", "l") } catch {} });
		export const grow = mutation((ctx) => { ctx.db.insert("notes", { text: "" }); for (const kept = []; ; ) kept.push(new ArrayBuffer(1e6)) });
		export const wait = query(async (ctx) => { await ctx.db.get("loads", "a"); return ctx.db.get("loads", "b") });`})
	limits := defaultLimits
	limits.MemoryBytes = 16 << 20
	app, err := loadApp(t, directory, limits)
	require.NoError(t, err)
	assert.Contains(t, app.requireThrown("app:grow").Message, "limit of 16 MiB")
	assert.Equal(t, "null", app.requireValue("app:wait", "{}"))

	limits = defaultLimits
	limits.RunTime = 300 * time.Millisecond
	app, err = loadApp(t, directory, limits)
	require.NoError(t, err)
	for name, expectedClaims := range map[string][]string{"app:spin": {function.AuthenticatedClaim}, "app:spinOnReads": nil} {
		outcome, err := app.run(name, "{}")
		requireErrorCode(t, errorcode.FunctionTimeout, err)
		assert.Equal(t, expectedClaims, outcome.ClaimsRead)
	}
	app.snapshot.cachedKeys, app.snapshot.delay = map[string]bool{}, limits.RunTime
	assert.Equal(t, "null", app.requireValue("app:wait", "{}"))
}

// Each finite run needs a quarter of the limit in CPU time, and lasts twelve times the limit.
func TestWaitingForACPUIsNotRunningTime(t *testing.T) {
	const runCount = 48
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	directory := writeApp(t, map[string]string{"app.ts": testImports + `
		export const compute = query(() => { let sum = 0; for (let n = 0; n < 1e6; n++) sum += n; return sum });
		export const spin = query(() => { for (;;) {} });`})
	app, err := loadApp(t, directory, defaultLimits)
	require.NoError(t, err)
	startTime := process.GetCPUTime()
	app.requireValue("app:compute", "{}")
	limits := defaultLimits
	limits.RunTime = 4 * (process.GetCPUTime() - startTime)
	app, err = loadApp(t, directory, limits)
	require.NoError(t, err)
	var runs sync.WaitGroup
	for range runCount {
		runs.Go(func() {
			_, err := app.run("app:compute", "{}")
			assert.NoError(t, err)
		})
	}
	_, err = app.run("app:spin", "{}")
	runs.Wait()
	requireErrorCode(t, errorcode.FunctionTimeout, err)
}

func TestConsoleOutputIsBounded(t *testing.T) {
	app := newTestApp(t, `export const test = query(() => { for (let n = 0; n < 1000; n++) console.warn("line\n", { n }) });`)
	app.requireValue("app:test", "{}")
	lines := strings.Split(strings.TrimSpace(app.log.String()), "\n")
	require.Len(t, lines, maxLogLineCount+1)
	assert.Contains(t, lines[0], `level=WARN msg=console function=app:test text="line\n {\"n\":0}"`)
}
