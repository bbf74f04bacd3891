package typescript

import (
	"testing"

	"github.com/stretchr/testify/require"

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
