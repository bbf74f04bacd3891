package typescript

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

func TestRouteOrRecurringJobThatIsNotExportedFailsTheDeploy(t *testing.T) {
	t.Parallel()
	const declarations = `import { cronJobs, httpAction, httpRouter, internalMutation } from "readset/server";
		export const sweep = internalMutation(() => null);`
	const router = declarations + `export const http = httpRouter();
		http.route({ method: "POST", path: "/broker", handler: httpAction(() => new Response()) });`
	const crons = declarations + `const crons = cronJobs(); crons.interval("hourly", { hours: 1 }, "crons:sweep");`
	load := func(files map[string]string) error {
		_, err := loadApp(t, writeApp(t, files), defaultLimits)
		return err
	}
	require.ErrorContains(t, load(map[string]string{"http.ts": router}), `module "http" declares the route POST /broker`)
	require.ErrorContains(t, load(map[string]string{"routes.ts": router}), `module "routes" declares the route POST /broker`)
	require.ErrorContains(t, load(map[string]string{"crons.ts": crons}), `module "crons" declares the recurring job "hourly"`)
	require.NoError(t, load(map[string]string{
		"routes.ts": router, "http.ts": `export { http as default } from "./routes";`,
		"crons.ts": crons + `export { crons };`, "app.ts": `export { sweep } from "./crons";`,
	}))
}

const (
	queryImport = `import { query } from "readset/server";`
	listModule  = queryImport + `export const list = query(() => null);`
	loopModule  = queryImport + `export const all = Object.fromEntries(["list", "get"].map((name) => [name, query(() => name)]));`
)

// loadLinkingApp loads an app whose directory admin is a symbolic link to a directory with linkedFiles.
func loadLinkingApp(t *testing.T, files, linkedFiles map[string]string) error {
	directory, linkedDirectory := writeApp(t, files), t.TempDir()
	writeFiles(t, linkedDirectory, linkedFiles)
	require.NoError(t, os.Symlink(linkedDirectory, filepath.Join(directory, "admin")))
	require.NoError(t, os.Symlink(directory, filepath.Join(linkedDirectory, "cycle")))
	encodedBundle, err := Build(directory)
	if err == nil {
		_, err = loadWithLimits(encodedBundle, slog.New(slog.DiscardHandler), defaultLimits)
	}
	return err
}

func TestFunctionThatWouldBeIgnoredFailsTheDeploy(t *testing.T) {
	t.Parallel()
	const wrapper = queryImport + `export const userQuery = (handler) => query((ctx) => handler(ctx));`
	for expected, files := range map[string]map[string]string{
		`module "app" has the function users.list inside`: {"app.ts": queryImport + `export const users = { list: query(() => null) };`},
		`function default.all.0 inside`:                   {"app.ts": queryImport + `export default { all: [query(() => null)] };`},
		`function users.list inside`:                      {"app.ts": `export * as users from "./_users";`, "_users.ts": listModule},
		`function users.get inside`: {"_lib.ts": wrapper, "app.ts": `import { userQuery } from "./_lib";
			export const list = userQuery(() => null), users = { get: userQuery(() => null) };`},
		`function sparse.100000 inside`:       {"app.ts": queryImport + `export const sparse = []; sparse[100000] = query(() => null);`},
		`function partial.0.get inside`:       {"app.ts": queryImport + `export const partial = [{ __proto__: null, get: query(() => null) }]; partial.length = 3;`},
		`function Admin.list inside`:          {"app.ts": queryImport + `export class Admin { static list = query(() => null) }`},
		`function all.get inside`:             {"app.ts": loopModule + `export const { list } = all;`},
		`function all.list or all.get inside`: {"app.ts": loopModule, "users.ts": `import { all } from "./app"; export const { get } = all;`},
		`users.tsx defines a function`:        {"users.tsx": listModule},
		`mail.tsx defines a function`:         {"mail.tsx": `import * as readset from "readset/server"; export const send = readset.action<any>(() => null);`},
		`mail/send.jsx defines a function`: {"_lib.ts": wrapper, "mail/send.jsx": `import { userQuery } from "../_lib";
			export const send = userQuery(() => <p />);`},
	} {
		require.ErrorContains(t, loadLinkingApp(t, files, nil), expected)
	}
	require.ErrorContains(t, loadLinkingApp(t, nil, map[string]string{"deep/users.ts": listModule}), "admin/deep/users.ts defines a function")
}

func TestFunctionThatSomeModuleExportsMayAlsoBeElsewhere(t *testing.T) {
	t.Parallel()
	require.NoError(t, loadLinkingApp(t, map[string]string{
		"users.ts":      listModule + `export const all = { list };`,
		"deep/index.ts": `export * as users from "../users"; export const config = { get key() { return process.env.KEY } }; config.self = config;`,
		"hidden.ts":     queryImport + `export const hidden = { [Symbol()]: query(() => null), deleted: query(() => null), set key(_) {} }; delete hidden.deleted;`,
		"linked.ts":     `export { list } from "./admin/users"; export { list as render } from "./mail.tsx";`,
		"loop.ts":       loopModule + `export const { list } = all;`,
		"rest.ts":       `import { all } from "./loop"; export const { get } = all; export * as loop from "./loop";`,
		"class.ts":      queryImport + `export class Users { static list = query(() => null); static self = Users; static get key() { return process.env.KEY } }`,
		"static.ts":     `import { Users } from "./class"; export const { list } = Users;`,
		"mail.tsx":      listModule,
		"_draft.tsx":    listModule,
		"Page.tsx":      `import { list } from "./users"; export function Page() { const rows = useQuery(list); return <p>{rows}</p> }`,
		"Form.tsx":      `import { list } from "./users"; export function Form() { const url = buildQuery({ list }); return <p>{url}</p> }`,
		"lazy.ts":       queryImport + `import { list } from "./users"; export const handlers = { list }, run = query(async () => Object.keys(await import("./users")));`,
		"store.tsx":     `const createAction = (type) => ({ type }); export const add = createAction("add");`,
	}, map[string]string{"users.ts": listModule, "_draft.ts": listModule, "node_modules/other/index.js": listModule}))
}

func TestSearchForNestedFunctionsReadsNoGlobalThroughAGetter(t *testing.T) {
	t.Parallel()
	files := map[string]string{"users.ts": listModule}
	for name, getter := range map[string]string{
		"process": "() => process", "fetch": "() => fetch", "window": "() => window", "prototype": "Object.setPrototypeOf(() => lazy, null)",
	} {
		files[name+".ts"] = `import "./users"; export const lazy = Object.defineProperty({}, "member", { enumerable: true, get: ` + getter + ` });`
	}
	require.NoError(t, loadLinkingApp(t, files, nil))
}

// A search in JavaScript would also use up the run time of the module.
func TestSearchForNestedFunctionsAllocatesNothingForALargeExport(t *testing.T) {
	t.Parallel()
	measureHeapBytes := func(imports string) int {
		directory := writeApp(t, map[string]string{"users.ts": listModule, "zip.ts": queryImport + imports + `
			export const table = Array.from({ length: 20000 }, (_, zip) => ({ zip, position: [zip, zip] })), find = query(() => table[7]);`})
		app, err := loadApp(t, directory, defaultLimits)
		require.NoError(t, err)
		found, err := app.program.FindFunction("zip:find")
		require.NoError(t, err)
		return found.(*boundFunction).module.heapBytes
	}
	require.InEpsilon(t, measureHeapBytes(""), measureHeapBytes(`import "./users";`), 0.05)
}

// See journal/bugs/deploy-ignored-declarations.md.
func TestKnownIssueSomeIgnoredFunctionsAreNotRefused(t *testing.T) {
	t.Parallel()
	for name, files := range map[string]map[string]string{
		"wrapper with another name": {
			"_lib.ts":  queryImport + `export const authed = (handler) => query(handler);`,
			"mail.tsx": `import { authed } from "./_lib"; export const send = authed(() => null);`,
		},
		"file with an imported helper": {"app.ts": `export { render } from "./mail.tsx";`, "mail.tsx": listModule + `export const render = () => "";`},
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			if loadLinkingApp(t, files, nil) == nil {
				violation = errors.New("the app loads without its function")
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
}
