package process

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// maxAdvisedBytes bounds the heap's advised part, of which each GiB takes 1 MiB of the runtime's metadata.
const maxAdvisedBytes = 16 << 30

// adviseHeap asks for transparent huge pages for the heap. With small pages each cache miss in a large
// heap is also a page walk, which a hypervisor makes several times longer, and the kernel's common setting
// "madvise" gives huge pages only to a process that asks.
//
// Advice applies only to memory that is already mapped. So this maps a block, never touches it and frees
// it. The runtime keeps the mapping, and fills it before it maps more.
func adviseHeap() {
	const strictOvercommit = "2" // under which untouched memory is not free
	var system unix.Sysinfo_t
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	var limit unix.Rlimit
	if err != nil || strings.TrimSpace(string(mode)) == strictOvercommit || unix.Sysinfo(&system) != nil ||
		unix.Getrlimit(unix.RLIMIT_AS, &limit) != nil || limit.Cur != unix.RLIM_INFINITY {
		return
	}
	_ = unix.Madvise(make([]byte, min(uint64(system.Totalram)*uint64(system.Unit)/4, maxAdvisedBytes)), unix.MADV_HUGEPAGE) //nolint:unconvert // the field's type differs by architecture
	debug.FreeOSMemory()
}
