//go:build !linux

package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// getFileID returns no id, so only on Linux is a copy of a store recognized.
func getFileID(vfs.File) (string, error) { return "", nil }

func getBirthTime(vfs.File) (time.Time, error) { return time.Time{}, nil }
