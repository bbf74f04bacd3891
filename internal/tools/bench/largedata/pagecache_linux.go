package largedata

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCachedPages removes a file from the system's page cache. It has no effect on a file in memory.
func dropCachedPages(file *os.File) error {
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
