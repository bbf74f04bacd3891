// Package memory asks the processor to load memory before it is used. A cache miss costs as much as
// a thousand instructions, but dozens of them can be in flight at once.
package memory

import "unsafe"

// Prefetch starts loading *target, which may be nil.
func Prefetch[T any](target *T) { prefetchLines(unsafe.Pointer(target), unsafe.Sizeof(*target)) }

// PrefetchBytes starts loading byteCount bytes from first on. They need not belong to one object,
// nor exist.
func PrefetchBytes(first *byte, byteCount int) {
	prefetchLines(unsafe.Pointer(first), uintptr(byteCount))
}

// PrefetchSlice starts loading the first maxByteCount bytes of elements.
func PrefetchSlice[T any](elements []T, maxByteCount uintptr) {
	prefetchLines(unsafe.Pointer(unsafe.SliceData(elements)), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxByteCount))
}

// PrefetchEach starts loading the first byteCount bytes, at least one, from each of starts on. A
// prefetch that misses the TLB does not retire until its page walk ends, so more of them overlap
// here than in a loop of calls.
func PrefetchEach[T any](starts []*T, byteCount int) {
	prefetchEach(unsafe.Slice((*unsafe.Pointer)(unsafe.Pointer(unsafe.SliceData(starts))), len(starts)), uintptr(max(byteCount, 1)))
}
