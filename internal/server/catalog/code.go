package catalog

import (
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
)

// Code is the functions of a Go app or of a TypeScript bundle. It is safe for concurrent use.
type Code interface {
	// GetDefinition returns the tables that the code declares.
	GetDefinition() schema.Definition
	// ListFunctions returns the names of the functions.
	ListFunctions() []string
	// Bind returns the functions, running on a schema that has the declared tables.
	Bind(tables *schema.Schema) (function.Program, error)
}

// versionedCode is Code that the servers of an earlier cluster version may be unable to load.
type versionedCode interface {
	GetMinClusterVersion() clusterversion.Version
}

// GoApp is the Go code that is compiled into this server.
type GoApp struct {
	Code
	// Version is equal on two servers only if their functions give equal results.
	Version string
}
