package readset_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
)

// The test runs a copy of its binary, which installs another file at its own path before it derives its version.
func TestVersionIsThatOfTheRunningExecutable(t *testing.T) {
	const versionVariable = "READSET_TEST_EXPECTED_VERSION"
	expectedVersion := os.Getenv(versionVariable)
	path, err := os.Executable()
	require.NoError(t, err)
	if expectedVersion != "" {
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.WriteFile(path, []byte("another build"), 0o600))
	}
	built, err := readset.NewApp().Build()
	require.NoError(t, err)
	if expectedVersion != "" {
		require.Equal(t, expectedVersion, built.Version)
		return
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	copyPath := filepath.Join(t.TempDir(), "app")
	require.NoError(t, os.WriteFile(copyPath, content, 0o700))
	command := exec.CommandContext(t.Context(), copyPath, "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), versionVariable+"="+built.Version)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
