package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// Ports come from below the ephemeral range, so that no outgoing connection takes the port of a
// node while it is down.
const minPort, maxPort = 10000, 32000

// Reservation is a free TCP address that no other call of ReserveAddress, in any process, returns
// until Release. A node binds its address only once it has started, and not while it is down, so
// the reservation is a UDP socket on the same port.
type Reservation struct {
	Address string
	socket  net.PacketConn
}

// ReserveAddress reserves a random port of ip.
func ReserveAddress(ip string) (*Reservation, error) {
	var err error
	for range 100 {
		reservation := &Reservation{Address: net.JoinHostPort(ip, strconv.Itoa(minPort+rand.IntN(maxPort-minPort)))}
		if reservation.socket, err = net.ListenPacket("udp", reservation.Address); err != nil {
			continue
		}
		if err = checkAddressIsFree(reservation.Address); err == nil {
			return reservation, nil
		}
		reservation.Release()
	}
	return nil, fmt.Errorf("found no free port on %s: %w", ip, err)
}

// Release ends the reservation.
func (r *Reservation) Release() { _ = r.socket.Close() }

func checkAddressIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	// A child that another goroutine forks holds the socket until its exec, so Close alone may leave it listening.
	return socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
}
