package interval

import "golang.org/x/sys/unix"

// adviseHugePages asks the kernel to back zeroed memory with huge pages. It is only advice, so
// errors are ignored. The heap may have used the memory before, and then it already has small pages,
// which MADV_DONTNEED drops.
func adviseHugePages(memory []byte) {
	if unix.Madvise(memory, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	}
}
