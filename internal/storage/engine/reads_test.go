package engine

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openRandomFile(t *testing.T) (vfs.File, []byte) {
	path, contents := filepath.Join(t.TempDir(), "file"), make([]byte, 1<<20)
	rand.Read(contents)
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	file, err := vfs.Default.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file, contents
}

func TestReadOfASystemFileReturnsItsBytesOrItsEnd(t *testing.T) {
	file, contents := openRandomFile(t)
	monitor, buffer := &readMonitor{hasPageCache: true}, make([]byte, 10_000)
	for _, offset := range []int{0, 5000, len(contents) - len(buffer)} {
		byteCount, err := monitor.readAt(file, buffer, int64(offset))
		require.NoError(t, err)
		require.Equal(t, contents[offset:offset+len(buffer)], buffer[:byteCount])
	}
	byteCount, err := monitor.readAt(file, buffer, int64(len(contents)-1))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, 1, byteCount)
}
