package typescript

import (
	"testing"

	"github.com/stretchr/testify/require"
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
