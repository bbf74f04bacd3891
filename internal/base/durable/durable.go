// Package durable makes changes of directories outlast a power loss.
package durable

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectories is os.MkdirAll, but also syncs the parent of each directory that it creates.
func CreateDirectories(fileSystem vfs.FS, path string, mode os.FileMode) error {
	var parents []string
	for missing := fileSystem.PathJoin(path); missing != fileSystem.PathDir(missing); missing = fileSystem.PathDir(missing) {
		if _, err := fileSystem.Stat(missing); !errors.Is(err, os.ErrNotExist) {
			break
		}
		parents = append(parents, fileSystem.PathDir(missing))
	}
	if err := fileSystem.MkdirAll(path, mode); err != nil {
		return err
	}
	for _, parent := range parents {
		if err := SyncDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	return nil
}
