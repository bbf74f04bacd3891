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

func TestKnownIssueFunctionIsNeitherDeployedNorRefused(t *testing.T) {
	t.Parallel()
	const library = `import { query } from "readset/server";`
	const module = library + `export const list = query(() => null);`
	linkingApp, linkedDirectory := writeApp(t, nil), t.TempDir()
	writeFiles(t, linkedDirectory, map[string]string{"users.ts": module})
	require.NoError(t, os.Symlink(linkedDirectory, filepath.Join(linkingApp, "admin")))
	for name, directory := range map[string]string{
		"in an exported object": writeApp(t, map[string]string{"app.ts": library + `export const users = { list: query(() => null) };`}),
		"in a .tsx file":        writeApp(t, map[string]string{"users.tsx": module}),
		"in a linked directory": linkingApp,
	} {
		t.Run(name, func(t *testing.T) {
			var code *Code
			encodedBundle, err := Build(directory)
			if err == nil {
				code, err = loadWithLimits(encodedBundle, slog.New(slog.DiscardHandler), defaultLimits)
			}
			var violation error
			if err == nil && len(code.ListFunctions()) == 0 {
				violation = errors.New("the app loads without its function")
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
}
