package patch

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pageProbe detects reads that Go has no hook for, such as those of reflect.DeepEqual and fmt. It is a page of zeros that the kernel
// maps at its first read, so the page table tells whether there was one. A read is harmless at any time, and on any goroutine.
type pageProbe struct {
	page []byte // is never unmapped, since values may point to it for ever
	// value is an interface that holds the first byte of page. Reflection follows it without the shortcut that it has for equal pointers.
	value any
}

// idlePages are the pages of collected probes.
var idlePages struct {
	sync.Mutex
	list [][]byte
}

// openPageTable returns nil if the system does not show its page table, or if that does not tell a read.
var openPageTable = sync.OnceValue(func() *os.File {
	table, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil
	}
	probe := mapProbe()
	if probe == nil || probe.isMapped(table) || probe.value != any(byte(0)) || !probe.isMapped(table) {
		_ = table.Close() // it was only read
		return nil
	}
	return table
})

// CanDetectReflection reports whether a run that reads a value by reflection leaves no Trace on this system.
func CanDetectReflection() bool { return openPageTable() != nil }

// mapProbe returns nil if there is no memory.
func mapProbe() *pageProbe {
	idlePages.Lock()
	defer idlePages.Unlock()
	if len(idlePages.list) == 0 {
		page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			return nil
		}
		idlePages.list = append(idlePages.list, page)
	}
	last := len(idlePages.list) - 1
	probe := &pageProbe{page: idlePages.list[last], value: byte(0)}
	idlePages.list = idlePages.list[:last]
	(*[2]unsafe.Pointer)(unsafe.Pointer(&probe.value))[1] = unsafe.Pointer(&probe.page[0])
	runtime.AddCleanup(probe, func(page []byte) {
		resetPage(page)
		idlePages.Lock()
		defer idlePages.Unlock()
		idlePages.list = append(idlePages.list, page)
	}, probe.page)
	return probe
}

// isMapped is true after an error. The table has 64 bits for each page, of which the highest means present.
func (p *pageProbe) isMapped(table *os.File) bool {
	var entry [8]byte
	pageNumber := uintptr(unsafe.Pointer(&p.page[0])) / uintptr(len(p.page))
	_, err := table.ReadAt(entry[:], int64(pageNumber)*int64(len(entry)))
	return err != nil || binary.NativeEndian.Uint64(entry[:])>>63 != 0
}

// takeRead reports whether value has been read since the last call. It may also report a read that did not happen.
func (p *pageProbe) takeRead() bool {
	if !p.isMapped(openPageTable()) {
		return false
	}
	resetPage(p.page)
	return true
}

// resetPage removes page from the page table.
func resetPage(page []byte) {
	_ = unix.Madvise(page, unix.MADV_DONTNEED) // after a failure, takeRead reports a read again
}
