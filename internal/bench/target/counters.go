package target

import (
	"context"
	"net"
	"sync/atomic"
)

// Counters are totals over all connections of a process.
type Counters struct {
	ReceivedBytes  atomic.Int64
	ChangedResults atomic.Int64 // labels that came with a new value
	Retries        atomic.Int64 // attempts of mutations that failed with a retryable error
}

// Dial opens a connection whose reads count in ReceivedBytes.
func (c *Counters) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &countingSocket{Conn: socket, counters: c}, nil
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
