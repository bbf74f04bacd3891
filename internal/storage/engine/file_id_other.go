//go:build !linux

package engine

import "github.com/cockroachdb/pebble/v2/vfs"

// getFileID returns no id, so only on Linux is a copy of a store recognized.
func getFileID(vfs.File) (string, error) { return "", nil }
