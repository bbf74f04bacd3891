package engine

import (
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// getFileID returns the inode number and birth time of file. No copy keeps both, and neither changes with a rename, a new
// owner, or a mount on another machine. A file in memory has no id.
func getFileID(file vfs.File) (string, error) {
	if file.Fd() == vfs.InvalidFd {
		return "", nil
	}
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fmt.Sprintf("%d-%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), os.NewSyscallError("statx", err)
}

// getBirthTime returns the zero time if the file system records none.
func getBirthTime(file vfs.File) (time.Time, error) {
	if file.Fd() == vfs.InvalidFd {
		return time.Time{}, nil
	}
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status); err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}, os.NewSyscallError("statx", err)
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), nil
}
