package typescript

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/function"
)

func TestRunQuery(t *testing.T) {
	app, err := loadApp(t, writeApp(t, map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({ notes: defineTable({ id: v.string() }).primaryKey(["id"]) });`,
		"child.ts": `import { ApplicationError, internalQuery, v } from "readset/server";
			export const get = internalQuery({ args: { id: v.string() }, handler: (ctx, { id }) => ctx.db.get("notes", id) });
			export const subject = internalQuery(async (ctx) => (await ctx.auth.getUserIdentity())?.subject);
			export const refuse = internalQuery(() => { throw new ApplicationError("refused", { code: 7 }); });
			export const crash = internalQuery(() => { throw new Error("secret"); });`,
		"app.ts": `import { ApplicationError, createApi, mutation, query } from "readset/server";
			const api = createApi<any>();
			class OtherError extends ApplicationError {}
			export const insert = mutation((ctx) => { void ctx.db.insert("notes", { id: "a" }); return ctx.runQuery(api.child.get, { id: "a" }); });
			export const both = query((ctx) => Promise.all([ctx.runQuery("child:get", { id: "a" }), ctx.runQuery("child:subject")]));
			export const caught = query((ctx) => ctx.runQuery("child:refuse").catch((e) => [e instanceof ApplicationError, e instanceof OtherError, e.message, e.data]));
			export const refused = query((ctx) => ctx.runQuery("child:refuse"));
			export const crashed = query((ctx) => ctx.runQuery("child:crash"));
			export const cycle = query((ctx) => ctx.runQuery("app:cycle").catch(() => "ignored"));
			export const badArguments = query((ctx) => ctx.runQuery("child:get", { id: 1 }));
			export const notAName = query((ctx) => ctx.runQuery(both));`,
	}), defaultLimits)
	require.NoError(t, err)
	require.JSONEq(t, `{"id":"a"}`, app.requireValue("app:insert", "{}"))

	app.identity = function.Identity{function.AuthenticatedClaim: "true", "sub": `"ann"`}
	outcome, err := app.run("app:both", "{}")
	require.NoError(t, err)
	require.JSONEq(t, `[{"id":"a"},"ann"]`, string(outcome.Value))
	require.Contains(t, outcome.ClaimsRead, "sub")
	require.True(t, outcome.HasSubqueries)

	require.JSONEq(t, `[true,false,"refused",{"code":7}]`, app.requireValue("app:caught", "{}"))
	require.JSONEq(t, `{"code":7}`, string(app.requireThrown("app:refused").Data))
	crashed := app.requireThrown("app:crashed")
	require.Equal(t, opaqueMessage, crashed.Message)
	require.Contains(t, crashed.Detail, "secret")
	require.Contains(t, app.requireThrown("app:cycle").Message, "cycle, with the same arguments: app:cycle -> app:cycle")
	require.Contains(t, app.requireThrown("app:badArguments").Message, `cannot run "child:get": args`)
	require.Contains(t, app.requireThrown("app:notAName").Message, `runQuery("module:export")`)
}

func TestResultOfASubqueryBehavesAsParsedJSON(t *testing.T) {
	app := newTestApp(t, `
		const texts = ['{"a":[1],"b":{"c":null},"d":null,"e":"é\\n","f":1e21,"then":2}', '{"1":2,"7":[],"b":3,"__proto__":{"x":1},"é\\u0000":4}',
			'[{"a":[1]},3,[{"b":2}],{}]', '{"\\ud800":"\\udc00"}', '[{"a":"\\ud800"}]', '[1,2]', '[]', '"text"', 'null'];
		const uses: ((result: any) => unknown)[] = [
			(result) => result, (result) => [result, result], (result) => JSON.stringify(result), (result) => ({ ...result, z: 1 }),
			(result) => Object.entries(result ?? {}), (result) => ({ a: result?.a, x: result?.x, one: result?.[1] }),
			(result) => { const first = result?.[0] ?? result ?? {}; const copy = { a: first.a }; first.a?.push?.(2); return [result, copy]; },
		];
		export const child = query({ args: { index: v.number() }, handler: (_, { index }) => JSON.parse(texts[index]) });
		async function useAll(getResult: (index: number) => any) {
			const outputs = [];
			for (const index of texts.keys()) for (const use of uses) outputs.push(use(await getResult(index)));
			return outputs;
		}
		export const parsed = query(() => useAll((index) => JSON.parse(texts[index])));
		export const nested = query((ctx) => useAll((index) => ctx.runQuery("app:child", { index })));
		export const copied = query(async (ctx) => [await ctx.runQuery("app:child", { index: 0 }), uses[6](await ctx.runQuery("app:child", { index: 2 }))]);`)
	require.Equal(t, app.requireValue("app:parsed", "{}"), app.requireValue("app:nested", "{}"))
	require.JSONEq(t, `[{"a":[1],"b":{"c":null},"d":null,"e":"é\n","f":1e21,"then":2},[[{"a":[1,2]},3,[{"b":2}],{}],{"a":[1,2]}]]`, app.requireValue("app:copied", "{}"))
}

func TestMutationWritesTheResultOfASubquery(t *testing.T) {
	app := newTestApp(t, `
		export const draft = query(() => ({ id: "a", depot: "d", rate: 1.5, extra: { tags: ["x"] } }));
		export const save = mutation(async (ctx) => {
			await ctx.db.insert("loads", await ctx.runQuery("app:draft"));
			await ctx.db.patch("loads", "a", { extra: await ctx.runQuery("app:draft") });
			return ctx.db.get("loads", "a");
		});`)
	const fields = `"id":"a","depot":"d","rate":1.5`
	require.JSONEq(t, `{`+fields+`,"extra":{`+fields+`,"extra":{"tags":["x"]}}}`, app.requireValue("app:save", "{}"))
}

func TestNewMethodsOfTheContextNeedAClusterVersion(t *testing.T) {
	for handler, expected := range map[string]clusterversion.Version{
		`({ db }) => db.get("loads", "a")`:  clusterversion.Initial,
		`({ runQuery }) => runQuery("a:b")`: clusterversion.Versioned,
		`(ctx) => ctx.isPast(1)`:            clusterversion.Expiry,
	} {
		app := newTestApp(t, `export const get = query(`+handler+`);`)
		require.Equal(t, expected, app.program.(*program).code.GetMinClusterVersion(), handler)
	}
}
