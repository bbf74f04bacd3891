package demo

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The running demo is tested in a browser, by packages/readset/test/demo.test.ts.

func TestDemoRefusesInvalidOptions(t *testing.T) {
	directory := t.TempDir()
	file := filepath.Join(directory, "notes.txt")
	require.NoError(t, os.WriteFile(file, []byte("kept"), 0o600))
	for expected, options := range map[string]options{
		"must be a loopback host:port": {listenAddress: ":0", dataDirectory: directory},
		"is not empty":                 {listenAddress: "127.0.0.1:0", dataDirectory: directory},
	} {
		require.ErrorContains(t, runDemo(t.Context(), options, io.Discard, slog.New(slog.DiscardHandler)), expected)
	}
	require.FileExists(t, file)
}
