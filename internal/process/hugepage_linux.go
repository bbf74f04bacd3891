package process

import (
	"context"
	"reflect"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pageBytes = 2 << 20
	// arenaBytes is the alignment of the address space that the runtime reserves for the heap.
	arenaBytes    = 64 << 20
	checkInterval = time.Second
)

// heapAnchor is allocated during initialization, so it lies in the first arena. Later ones follow it.
var heapAnchor = new(int64)

// adviseHeap asks for transparent huge pages for the heap as it grows, until ctx ends. With small pages
// each cache miss in a large heap is also a page walk, which a hypervisor makes several times longer, and
// the kernel's common setting "madvise" gives huge pages only to a process that asks. The advice changes
// no contents, so it is harmless where it covers other memory.
func adviseHeap(ctx context.Context) {
	start := reflect.ValueOf(heapAnchor).Pointer() &^ (arenaBytes - 1)
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for advisedBytes := uintptr(0); ctx.Err() == nil; {
		// The heap starts at a random offset in its first arena.
		if heapBytes := measureHeap(); heapBytes > advisedBytes {
			advise(start+advisedBytes, start+heapBytes+arenaBytes)
			advisedBytes = heapBytes &^ (pageBytes - 1)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// measureHeap returns the size of the heap's mapping, which never shrinks.
func measureHeap() uintptr {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	var byteCount uintptr
	for _, sample := range samples {
		byteCount += uintptr(sample.Value.Uint64())
	}
	return byteCount &^ (pageBytes - 1)
}

// advise covers future page faults, and converts the pages already in use. Each conversion blocks the
// process's page faults, so it takes one page at a time.
func advise(start, end uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
	for address := start; address < end; address += pageBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, pageBytes, unix.MADV_COLLAPSE)
	}
}
