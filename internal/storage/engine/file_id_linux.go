package engine

import (
	"fmt"
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// statIdentity returns empty strings for a file in memory.
func statIdentity(file vfs.File) (inode, birthTime string, _ error) {
	if file.Fd() == vfs.InvalidFd {
		return "", "", nil
	}
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	return strconv.FormatUint(status.Ino, 10), fmt.Sprintf("%d.%09d", status.Btime.Sec, status.Btime.Nsec), os.NewSyscallError("statx", err)
}
