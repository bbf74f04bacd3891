//go:build !amd64 && !arm64

package memory

import "unsafe"

func prefetchLines(unsafe.Pointer, uintptr) {}

func prefetchEach([]unsafe.Pointer, uintptr) {}
