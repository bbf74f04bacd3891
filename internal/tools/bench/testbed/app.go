package testbed

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/readset/readset"
	"github.com/readset/readset/examples/dispatch"
	"github.com/readset/readset/internal/tools/bench/itemapp"
)

// NewGoApp returns the functions that GoNodeCommand serves.
func NewGoApp() *readset.App {
	app := dispatch.NewApp()
	itemapp.AddFunctions(app)
	return app
}

const mergedSchema = `import { defineSchema } from "readset/server";
import dispatch from "./dispatchSchema";
import items from "./itemSchema";

export * from "./dispatchSchema";
export default defineSchema({ ...dispatch.tables, ...items.tables });
`

// writeTypeScriptApp writes the TypeScript version of NewGoApp.
func writeTypeScriptApp(directory string) error {
	schemaPath := filepath.Join(directory, "schema.ts")
	return errors.Join(
		os.CopyFS(directory, dispatch.GetTypeScriptSources()), os.Rename(schemaPath, filepath.Join(directory, "dispatchSchema.ts")),
		os.CopyFS(directory, itemapp.GetTypeScriptSources()), os.Rename(schemaPath, filepath.Join(directory, "itemSchema.ts")),
		os.WriteFile(schemaPath, []byte(mergedSchema), 0o600))
}
