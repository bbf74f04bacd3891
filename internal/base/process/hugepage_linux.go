package process

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// maxAdvisedBytes bounds the heap's advised part, of which each GiB takes 1 MiB of the runtime's metadata.
	maxAdvisedBytes = 16 << 30
	// blockBytes bounds the memory that is touched: the runtime clears a whole block if it begins in
	// pages that were used before.
	blockBytes = 32 << 20
)

// adviseHeap asks for transparent huge pages for the heap. With small pages each cache miss in a large
// heap is also a page walk, which a hypervisor makes several times longer, and the kernel's common setting
// "madvise" gives huge pages only to a process that asks.
//
// Advice applies only to memory that is already mapped. So this allocates blocks, and frees them
// untouched. The runtime keeps the mapping, and fills it before it maps more.
func adviseHeap() {
	const strictOvercommit = "2" // under which untouched memory is not free
	var system unix.Sysinfo_t
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	var limit unix.Rlimit
	if err != nil || strings.TrimSpace(string(mode)) == strictOvercommit || unix.Sysinfo(&system) != nil ||
		unix.Getrlimit(unix.RLIMIT_AS, &limit) != nil || limit.Cur != unix.RLIM_INFINITY {
		return
	}
	blocks := make([][]byte, min(uint64(system.Totalram)*uint64(system.Unit)/4, maxAdvisedBytes)/blockBytes) //nolint:unconvert // the field's type differs by architecture
	previousPercent := debug.SetGCPercent(-1)
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE)
	}
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
}
