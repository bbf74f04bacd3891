//go:build !linux

package engine

import "github.com/cockroachdb/pebble/v2/vfs"

// statIdentity returns empty strings, so only on Linux is every copy of a store's files recognized.
func statIdentity(vfs.File) (inode, birthTime string, _ error) { return "", "", nil }
