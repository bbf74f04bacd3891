// Package server embeds the TypeScript sources of "readset/server", so that an app deploys without
// node_modules and runs the same code that its types describe.
package server

import "embed"

// Sources holds the library that apps import (index.ts) and the code that hosts them (runtime/).
//
//go:embed *.ts runtime
var Sources embed.FS
