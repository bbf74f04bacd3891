package poller

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Send writes to a non-blocking socket. See transfer.
func Send(descriptor int, data []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// Receive reads from a non-blocking socket. See transfer.
func Receive(descriptor int, buffer []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// transfer makes a system call that cannot block, without telling the runtime. The runtime would wake
// its monitor thread, and give the processor to another thread whenever a call takes 20 µs.
func transfer(call uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// UseLinearTimeouts keeps the retransmission timeout of a TCP socket from doubling while it has few packets in flight.
func UseLinearTimeouts(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1) // fails only for a connection that has ended
}
