package typescript

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
)

func TestModuleDiscovery(t *testing.T) {
	const valid, broken = testImports + `export const get = query(() => 1);`, `import "missing";`
	encodedBundle, err := Build(writeApp(t, map[string]string{
		"a.ts": valid, "nested/b c.js": valid, "helper.ts": "export const one = 1;",
		"_private.ts": valid, "a.test.ts": broken, "types.d.ts": broken, "vite.config.ts": broken, ".hidden/x.ts": broken,
		"public/page.js": broken, "node_modules/x/index.js": broken, "web/package.json": "{}", "web/main.ts": broken,
	}))
	require.NoError(t, err)
	code, err := Load(encodedBundle, slog.Default())
	require.NoError(t, err)
	assert.Equal(t, []string{"a:get", "nested/b c:get"}, code.ListFunctions())
}

func TestImportsFromNodeModules(t *testing.T) {
	app, err := loadApp(t, writeApp(t, map[string]string{
		"app.ts":                       testImports + `import double from "double"; import rates from "./rates.json"; export const get = query(() => double(rates.base));`,
		"rates.json":                   `{"base": 21}`,
		"node_modules/double/index.js": `module.exports = (n) => 2 * n;`,
	}), defaultLimits)
	require.NoError(t, err)
	assert.Equal(t, "42", app.requireValue("app:get", "{}"))
}

func TestBrokenAppsAreRefusedWithAPosition(t *testing.T) {
	for source, expected := range map[string]string{
		"\nconst x = ;":                                                                         `^app.ts:2:11: Unexpected ";"$`,
		"\nimport { x } from './none'; x()":                                                     `^app.ts:2:19: Could not resolve "./none"`,
		"\nimport { absent } from 'readset/server'; absent()":                                   `^app.ts:2:10: No matching export .* "absent"`,
		"\nimport 'readset/client'":                                                             `^app.ts:2:8: "readset/client" is for clients`,
		"\n\nmissing();":                                                                        `^app.ts:3:\d+: ReferenceError: 'missing' is not defined`,
		"\ntry { setTimeout(() => {}) } catch {}":                                               `^app.ts:2:\d+: Error: setTimeout is not supported`,
		"\nexport class Item { [String(() => Item)] = 1 }":                                      `^app.ts:2:\d+: Accessing class "Item" before initialization`,
		"\nexport const f = query({ args: { a: v.string } })":                                   `^app.ts:2:\d+: TypeError: query\(\) needs a handler`,
		"\nexport const f = query({ args: { a: v.string }, handler() {} })":                     `^app.ts:2:\d+: TypeError: the field "a" must be a validator`,
		"\nexport const f = query({ arguments: {}, handler() {} })":                             `^app.ts:2:\d+: Error: unknown query option "arguments"`,
		"export const f = query({ requestHome: {}, handler() {} })":                             `only a public mutation can have a "requestHome"`,
		"export const f = mutation({ requestHome: 'a', handler() {} })":                         `"requestHome" must be`,
		"export const f = mutation({ requestHome: { table: 'none', args: [] }, handler() {} })": `^app:f: the request home names table "none"`,
		"await new Promise(() => {})":                                                           `module "app".*never settles`,
		"for (;;) {}":                                                                           `module "app": run time limit exceeded`,
		"export const bytes = new ArrayBuffer(1e9)":                                             `module "app": memory limit exceeded`,
	} {
		limits := defaultLimits
		if source == "for (;;) {}" {
			limits.RunTime = 500 * time.Millisecond
		}
		_, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + source}), limits)
		require.Error(t, err, source)
		assert.Regexp(t, expected, err.Error())
	}
}

func TestBrokenSchemasAreRefused(t *testing.T) {
	_, err := Build(t.TempDir())
	assert.ErrorContains(t, err, "has no schema.ts")
	for source, expected := range map[string]string{
		`export const schema = 1;`: "the default export must be the result of defineSchema()",
		`import { defineSchema, defineTable } from "readset/server"; export default defineSchema({ t: defineTable({}).index("i", ["none"]) });`: `"none"`,
	} {
		_, err := loadApp(t, writeApp(t, map[string]string{"schema.ts": source}), defaultLimits)
		assert.ErrorContains(t, err, expected)
	}
	_, err = Load([]byte(`{"format": 3, "modules": 0}`), slog.Default())
	assert.ErrorContains(t, err, "upgrade the server")
}

func TestVersionFollowsTheModuleAndItsImports(t *testing.T) {
	getVersions := func(changes map[string]string) [2]uint64 {
		directory := writeApp(t, map[string]string{
			"shared.ts": `export const limit = 1;`,
			"a.ts":      testImports + `import { limit } from "./shared"; export const get = query(() => limit);`,
			"b.ts":      testImports + `export const get = query(() => 1);`,
		})
		writeFiles(t, directory, changes)
		app, err := loadApp(t, directory, defaultLimits)
		require.NoError(t, err)
		return [2]uint64{app.findFunction("a:get").Version(), app.findFunction("b:get").Version()}
	}
	original := getVersions(nil)
	assert.Equal(t, original, getVersions(map[string]string{"shared.ts": "// A comment.\nexport const limit: number = 1;", "c.ts": "export {}"}))
	changed := getVersions(map[string]string{"shared.ts": `export const limit = 2;`})
	assert.NotEqual(t, original[0], changed[0])
	assert.Equal(t, original[1], changed[1])
}

func TestBundleStoresALibraryOnce(t *testing.T) {
	const moduleCount = 25
	library, random := []byte("export default ["), rand.New(rand.NewPCG(1, 1))
	for len(library) < 1<<20 {
		library = fmt.Appendf(library, "%q,\n", fmt.Sprint(random.Perm(100)))
	}
	files := map[string]string{"node_modules/large/index.js": string(library) + `"last"];`}
	for index := range moduleCount {
		files[fmt.Sprintf("m%d.ts", index)] = testImports + fmt.Sprintf(`import texts from "large"; export const get = query(() => texts.at(-1) + %d);`, index)
	}
	encodedBundle, err := Build(writeApp(t, files))
	require.NoError(t, err)
	require.Less(t, len(encodedBundle), len(library))
	app, err := loadBundle(t, encodedBundle, defaultLimits)
	require.NoError(t, err)
	require.Equal(t, `"last24"`, app.requireValue("m24:get", "{}"))
	require.Equal(t, clusterversion.Versioned, app.program.(*program).code.GetMinClusterVersion())
}

func TestMayReadIndexIgnoresDeclarations(t *testing.T) {
	encodedBundle, err := Build(writeApp(t, map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({ loads: defineTable({ rate: v.number() }).index("read", ["rate"]).index("unread", ["rate"]).aggregateIndex("total", []).index("größe", ["rate"]) });`,
		"app.ts": testImports + `import schema from "./schema"; export const get = query((ctx) => schema && ctx.db.query("loads").withIndex(Math.PI ? 'read' : "größe").first());`,
	}))
	require.NoError(t, err)
	for name, expected := range map[string]bool{"read": true, "unread": false, "total": false, "größe": true} {
		assert.Equal(t, expected, MayReadIndex(encodedBundle, name), name)
	}
}
