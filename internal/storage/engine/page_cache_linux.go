package engine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readPageCache fills buffer if the system has those bytes of file in memory. If the file system cannot tell, both results are false.
func readPageCache(file vfs.File, buffer []byte, offset int64) (isFilled, needsDisk bool) {
	byteCount, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	if err != nil {
		return false, errors.Is(err, unix.EAGAIN)
	}
	return byteCount == len(buffer), byteCount < len(buffer)
}
