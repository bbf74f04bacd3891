package testbed

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/readset/readset"
	"github.com/readset/readset/examples/dispatch"
	"github.com/readset/readset/internal/tools/bench/itemapp"
)

// lifetimeVariable passes Options.CheckpointLifetime to the nodes.
const lifetimeVariable = "READSET_BENCH_CHECKPOINT_LIFETIME"

// NewGoApp returns the functions that GoNodeCommand serves.
func NewGoApp() *readset.App {
	lifetime, _ := time.ParseDuration(os.Getenv(lifetimeVariable)) // 0 if it is not set
	app := dispatch.NewAppWithExpiry(lifetime)
	itemapp.AddFunctions(app)
	return app
}

// writeTypeScriptApp writes the equivalent of NewGoApp to directory.
func writeTypeScriptApp(directory string, checkpointLifetime time.Duration) error {
	if err := dispatch.WriteTypeScriptApp(directory, itemapp.GetTypeScriptSources()); err != nil || checkpointLifetime == 0 {
		return err
	}
	const primaryKey = `.primaryKey(["truck", "recordedAt"])`
	path := filepath.Join(directory, "dispatchSchema.ts")
	schema, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	expiry := fmt.Sprintf(`.expireAfter("recordedAt", { seconds: %g })`, checkpointLifetime.Seconds())
	return os.WriteFile(path, []byte(strings.Replace(string(schema), primaryKey, primaryKey+expiry, 1)), 0o600)
}
