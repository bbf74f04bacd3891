package transport

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSocketHasAShortRetransmissionTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	var micros int
	require.NoError(t, newSocket(connection, nil, nil).raw.raw.Control(func(descriptor uintptr) {
		micros, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
	}))
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MIN_US needs Linux 6.15")
	}
	require.NoError(t, err)
	require.InDelta(t, minRetransmissionTimeout.Microseconds(), micros, 1000) // the kernel counts in ticks
}
