//go:build !linux

package transport

import "syscall"

func shortenRetransmissions(syscall.RawConn) {}
