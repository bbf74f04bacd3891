// Package idletimeout ends HTTP requests that make no progress.
package idletimeout

import (
	"context"
	"net"
	"net/http"
	"time"
)

// Apply makes the connections of transport fail after timeout without progress.
func Apply(transport *http.Transport, timeout time.Duration) {
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return conn{connection, timeout}, nil
	}
}

// conn fails after timeout without progress in either direction.
type conn struct {
	net.Conn
	timeout time.Duration
}

// extendDeadline fails only on a closed connection, which the next read or write reports.
func (c conn) extendDeadline() { _ = c.SetDeadline(time.Now().Add(c.timeout)) }

func (c conn) Read(buffer []byte) (int, error) {
	c.extendDeadline()
	return c.Conn.Read(buffer)
}

func (c conn) Write(buffer []byte) (int, error) {
	c.extendDeadline()
	return c.Conn.Write(buffer)
}
