package target

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// ClientHosts holds the source addresses of sockets to loopback servers.
var ClientHosts = netip.MustParsePrefix("127.255.0.0/24")

// Counters are totals over all connections of a process.
type Counters struct {
	ReceivedBytes  atomic.Int64
	ChangedResults atomic.Int64 // labels that came with a new value
	Dials          atomic.Int64
	Retries        atomic.Int64 // attempts of mutations that failed with a retryable error

	openSockets sync.Map // of *countingSocket
}

// ResetSockets ends all sockets that Dial has opened with a TCP reset, as the restart of a load balancer does.
func (c *Counters) ResetSockets() {
	var sockets []*countingSocket // listed first, since clients dial again at once
	for socket := range c.openSockets.Range {
		sockets = append(sockets, socket.(*countingSocket))
	}
	for _, socket := range sockets {
		_ = socket.Conn.(*net.TCPConn).SetLinger(0) // both fail only if the socket has been closed since
		_ = socket.Close()
	}
}

// Dial opens a connection whose reads count in ReceivedBytes.
func (c *Counters) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	c.Dials.Add(1)
	socket, err := newDialer(address).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	counted := &countingSocket{Conn: socket, counters: c}
	c.openSockets.Store(counted, nil)
	return counted, nil
}

// newDialer spreads the sockets to a loopback server over many source addresses. Once one address has
// used half of its ports toward a server, about 14,000, each connect searches them all, and a mass
// reconnect stalls the generator for seconds.
func newDialer(address string) *net.Dialer {
	server, err := netip.ParseAddrPort(address)
	if err != nil || !server.Addr().Is4() || !server.Addr().IsLoopback() {
		return &net.Dialer{}
	}
	source := ClientHosts.Addr().As4()
	source[3] = byte(1 + rand.N(250))
	return &net.Dialer{
		LocalAddr: &net.TCPAddr{IP: source[:]},
		// Otherwise bind would reserve the port, toward any server.
		Control: func(_, _ string, socket syscall.RawConn) error {
			var optionErr error
			err := socket.Control(func(descriptor uintptr) {
				optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			})
			return errors.Join(err, optionErr)
		},
	}
}

type countingSocket struct {
	net.Conn
	counters *Counters
}

func (s *countingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.counters.ReceivedBytes.Add(int64(count))
	return count, err
}

func (s *countingSocket) Close() error {
	s.counters.openSockets.Delete(s)
	return s.Conn.Close()
}
