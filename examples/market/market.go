// Package market is a load market in TypeScript that uses each kind of index: a paged board for a set of equipment types, live
// totals, a map of the nearest loads, and search.
package market

import (
	"embed"
	"fmt"
	"io/fs"
)

//go:embed app/*.ts
var sources embed.FS

// GetTypeScriptSources returns the app directory.
func GetTypeScriptSources() fs.FS {
	directory, err := fs.Sub(sources, "app")
	if err != nil {
		panic(fmt.Sprintf("open the embedded directory app: %v", err))
	}
	return directory
}
