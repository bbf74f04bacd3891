package quickjs

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"
)

// pinnedVersions are the modules whose internals this package uses: the engine's unexported functions and
// struct layouts (layout.go), and libc's per-thread stack and environment. With another version the package
// may compile, and then corrupt memory. Review those uses before raising one.
var pinnedVersions = map[string]string{
	"modernc.org/libquickjs": "v0.14.0",
	"modernc.org/libc":       "v1.83.7",
}

// checkLinkedVersions is needed because go.mod only sets minimums: the module graph of an app with Go
// functions may select later versions.
var checkLinkedVersions = sync.OnceValue(func() error {
	info, _ := debug.ReadBuildInfo()
	return checkVersions(info)
})

// CheckBinary returns an error if this binary can run no JavaScript.
func CheckBinary() error { return checkLinkedVersions() }

// checkVersions accepts a binary that lists no modules, as a test binary does. info may be nil.
func checkVersions(info *debug.BuildInfo) error {
	for _, module := range cmp.Or(info, &debug.BuildInfo{}).Deps {
		expected, isPinned := pinnedVersions[module.Path]
		if linked := cmp.Or(module.Replace, module); isPinned && (linked.Path != module.Path || linked.Version != expected) {
			return fmt.Errorf("this binary cannot run TypeScript: it was built with %s %s, and needs exactly %s %s; "+
				`run "go mod edit -replace %[3]s=%[3]s@%[4]s" and "go mod tidy" in its module, and build it again`,
				linked.Path, linked.Version, module.Path, expected)
		}
	}
	return nil
}
