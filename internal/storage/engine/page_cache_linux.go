package engine

import (
	"errors"
	"syscall"
	"unsafe"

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

// readDisk fills buffer with a read that is known to wait, unless that fails or is cut short. An ordinary system call keeps its
// processor until the runtime's monitor takes it, one at a time, so that a few concurrent reads would stop all other goroutines.
func readDisk(file vfs.File, buffer []byte, offset int64) (isFilled bool) {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	return readWithoutProcessor(file.Fd(), &vector, uintptr(offset), uintptr(offset>>32)) == uintptr(len(buffer))
}

// readWithoutProcessor returns the result of preadv. Like syscall.Syscall6, it must not grow its stack while it has no processor.
//
//go:nosplit
//go:norace
//go:nocheckptr
func readWithoutProcessor(descriptor uintptr, vector *unix.Iovec, offsetLow, offsetHigh uintptr) uintptr {
	enterBlockingSystemCall()
	result, _, _ := syscall.RawSyscall6(unix.SYS_PREADV, descriptor, uintptr(unsafe.Pointer(vector)), 1, offsetLow, offsetHigh, 0)
	exitSystemCall()
	return result
}

// The runtime promises to keep these two functions for such use; see go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
