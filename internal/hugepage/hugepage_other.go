//go:build !linux

package hugepage

import "context"

// AdviseHeap does nothing on this system.
func AdviseHeap(context.Context) {}
