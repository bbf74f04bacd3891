package testbed

import (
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
