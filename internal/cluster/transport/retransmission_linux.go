package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout replaces the kernel's 200 ms. Most writes are one packet, whose loss only a later packet or this timeout reveals.
const minRetransmissionTimeout = 20 * time.Millisecond

// shortenRetransmissions has no effect before Linux 6.15.
func shortenRetransmissions(raw syscall.RawConn) {
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	})
}
