package durable

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCreatedDirectoriesOutlastAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	for _, path := range []string{"/var", "/var/lib/readset/data/"} {
		require.NoError(t, CreateDirectories(fileSystem, path, 0o700))
		_, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).List(path)
		require.NoError(t, err)
	}
}
