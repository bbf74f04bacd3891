//go:build !linux

package engine

import "github.com/cockroachdb/pebble/v2/vfs"

func readPageCache(vfs.File, []byte, int64) (isFilled, needsDisk bool) { return false, false }

func readDisk(vfs.File, []byte, int64) (isFilled bool) { return false }
