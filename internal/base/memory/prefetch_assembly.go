//go:build amd64 || arm64

package memory

import "unsafe"

// prefetchLines issues a prefetch instruction for each 64-byte line of the range. That never faults.
//
//go:noescape
func prefetchLines(start unsafe.Pointer, byteCount uintptr)

// prefetchEach is prefetchLines for each of starts. byteCount must be positive.
//
//go:noescape
func prefetchEach(starts []unsafe.Pointer, byteCount uintptr)
