package starter

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteNeverOverwrites(t *testing.T) {
	directory := t.TempDir()
	existing := filepath.Join(directory, "schema.ts")
	require.NoError(t, os.WriteFile(existing, []byte("mine"), 0o644))
	_, err := Write(directory, TypeScript)
	require.ErrorContains(t, err, "schema.ts already exists")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)

	names, err := Write(directory, Go)
	require.NoError(t, err)
	require.Equal(t, []string{".gitignore", "go.mod", "main.go", "main_test.go", "public/board.js", "public/index.html", "public/readset.js"}, names)
	_, err = Write(directory, "common")
	require.ErrorContains(t, err, "must be typescript or go")
}
