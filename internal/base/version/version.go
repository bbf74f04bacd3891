// Package version identifies the readset code in this binary.
package version

import (
	"runtime/debug"
	"slices"
)

const modulePath = "github.com/readset/readset"

// release is set by the linker in `make build` and scripts/release.sh.
var release string

// GetName returns the release, or else the version that the Go toolchain has recorded for this module. An app's own binary
// has this module as a dependency.
func GetName() string {
	if release != "" {
		return release
	}
	build, _ := debug.ReadBuildInfo()
	return findName(build)
}

func findName(build *debug.BuildInfo) string {
	const unknown = "development"
	if build == nil {
		return unknown
	}
	modules := append([]*debug.Module{&build.Main}, build.Deps...)
	index := slices.IndexFunc(modules, func(module *debug.Module) bool { return module.Path == modulePath })
	if index < 0 {
		return unknown
	}
	module := modules[index]
	if module.Replace != nil {
		module = module.Replace
	}
	if module.Version == "" || module.Version == "(devel)" {
		return unknown
	}
	return module.Version
}
