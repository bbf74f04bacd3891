package quickjs

import (
	"os/exec"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestModuleGraphSelectsThePinnedVersions(t *testing.T) {
	for path, expected := range pinnedVersions {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-m", path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, path+" "+expected+"\n", string(output), "review layout.go, then update pinnedVersions")
	}
}

func TestOtherVersionsAreRefused(t *testing.T) {
	require.NoError(t, checkVersions(nil))
	for path, pinned := range pinnedVersions {
		checkModule := func(version string, replacement *debug.Module) error {
			unrelated := &debug.Module{Path: "example.com/other", Version: "v9.0.0"}
			return checkVersions(&debug.BuildInfo{Deps: []*debug.Module{unrelated, {Path: path, Version: version, Replace: replacement}}})
		}
		require.NoError(t, checkModule(pinned, nil))
		require.NoError(t, checkModule("v1.999.0", &debug.Module{Path: path, Version: pinned}))
		require.ErrorContains(t, checkModule("v1.999.0", nil), "built with "+path+" v1.999.0")
		require.ErrorContains(t, checkModule("v1.999.0", nil), "go mod edit -replace "+path+"="+path+"@"+pinned)
		require.ErrorContains(t, checkModule(pinned, &debug.Module{Path: path, Version: "v0.0.1"}), "built with "+path+" v0.0.1")
		require.ErrorContains(t, checkModule(pinned, &debug.Module{Path: "example.com/fork", Version: pinned}), "built with example.com/fork")
	}
}

func TestNewFailsWithOtherVersions(t *testing.T) {
	original := checkLinkedVersions
	defer func() { checkLinkedVersions = original }()
	checkLinkedVersions = func() error {
		return checkVersions(&debug.BuildInfo{Deps: []*debug.Module{{Path: "modernc.org/libc", Version: "v1.999.0"}}})
	}
	_, err := New(testLimits)
	require.ErrorContains(t, err, "cannot run TypeScript")
}
