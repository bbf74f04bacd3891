//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves a node in its parent's process group, so that it ends with the
// terminal. Only Linux can also end it when the parent is killed.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

func waitUntilStopped(int) {}
