package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
)

const (
	// dialTimeout covers the handshake and the hello. A slow path adds its allowance.
	dialTimeout = 3 * time.Second
	// A new connection tries up to maxCandidateCount servers for one that is not to be avoided. Once one has answered, each
	// of the others gets candidateTimeout and twice the time that the first took.
	maxCandidateCount = 4
	candidateTimeout  = 500 * time.Millisecond
	// maxProbeBytes bounds a message that precedes the first request.
	maxProbeBytes = 1 << 20
)

// dialedSocket is a WebSocket whose hello has arrived, and on which nothing but pings has been sent.
type dialedSocket struct {
	server        server
	socket        net.Conn
	hello         protocol.Response
	handshakeTime time.Duration
	// received holds all bytes that followed the handshake, for the connection to read again.
	received []byte
	reader   protocol.LineReader
	awaited  func(*protocol.Response) bool // nil once its line has arrived
}

func (c *Client) dialServer(ctx context.Context, target server) (*dialedSocket, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+c.path.getAllowance())
	defer cancel()
	startTime, dialer := time.Now(), ws.Dialer{TLSConfig: c.options.TLSConfig, NetDial: c.options.Dial}
	socket, buffered, _, err := dialer.Dial(ctx, target.getSyncURL(c.options.MaxStaleness))
	if err != nil {
		return nil, err
	}
	d := &dialedSocket{server: target, socket: socket, reader: protocol.LineReader{Side: ws.StateClientSide, MaxMessageBytes: maxProbeBytes}}
	var source io.Reader = socket
	if buffered != nil { // the first read takes all of it
		source = io.MultiReader(io.LimitReader(buffered, int64(buffered.Buffered())), socket)
	}
	keepOpen := context.AfterFunc(ctx, d.discard)
	err = d.readUntil(source, time.Time{}, func(response *protocol.Response) bool {
		d.hello = *response
		return response.Type == protocol.TypeHello
	})
	if !keepOpen() {
		return nil, fmt.Errorf("wait for the hello of %s: %w", target.url, ctx.Err())
	}
	if err != nil {
		d.discard()
		return nil, err
	}
	d.handshakeTime = time.Since(startTime)
	return d, nil
}

// readUntil ignores an error that follows the awaited line, since the connection meets it again.
func (d *dialedSocket) readUntil(source io.Reader, deadline time.Time, isAwaited func(*protocol.Response) bool) (err error) {
	_ = d.socket.SetReadDeadline(deadline) // the read reports a closed socket
	received, buffer := bytes.NewBuffer(d.received), make([]byte, ws.DefaultClientReadBufferSize)
	for d.awaited = isAwaited; d.awaited != nil && err == nil; {
		_, err = d.reader.ReadOnce(io.TeeReader(source, received), buffer, d)
	}
	if d.received = received.Bytes(); d.awaited == nil {
		return nil
	}
	return err
}

// HandleLine implements protocol.LineHandler.
func (d *dialedSocket) HandleLine(line []byte) error {
	if response, err := protocol.ParseResponse(line); err == nil && d.awaited != nil && d.awaited(&response) {
		d.awaited = nil
	}
	return nil
}

// HandlePing implements protocol.LineHandler.
func (*dialedSocket) HandlePing([]byte) {}

// HandlePong implements protocol.LineHandler.
func (*dialedSocket) HandlePong() {}

// measureRoundTrip makes one ping, whose answer lowers the estimate of measured.
func (d *dialedSocket) measureRoundTrip(measured *path, deadline time.Time) error {
	ping := measured.newPing()
	_ = d.socket.SetWriteDeadline(deadline) // the write reports a closed socket
	_, err := d.socket.Write(ws.MustCompileFrame(ws.MaskFrameInPlace(ws.NewTextFrame(encodeLine(ping)))))
	if _ = d.socket.SetWriteDeadline(time.Time{}); err == nil {
		err = d.readUntil(d.socket, deadline, func(response *protocol.Response) bool { return response.ID == ping.ID })
	}
	if err == nil {
		measured.recordPong(ping.ID)
	}
	return err
}

// discard closes d, unless it is nil. It does not block.
func (d *dialedSocket) discard() {
	if d != nil {
		go closeSocket(d.socket, ws.StatusNormalClosure)
	}
}

// dialBestServer connects to target, to a successor if target is silent, or to a better server that the hello reveals.
// With isFailback, target has just failed. The others are then probed by rank, since the first ones may still be down, and
// target last, since only its connection may have failed.
func (c *Client) dialBestServer(target server, isFailback bool) (*dialedSocket, error) {
	candidates, hedgeDelay := c.servers.listFrom(target), dialHedgeDelay
	if isFailback {
		candidates, hedgeDelay = append(c.servers.listAlternatives(target, 0), target), probeHedgeDelay
	}
	first, err := c.dialFirstAvailable(candidates, hedgeDelay, func(pendingCount int) bool { return isFailback || pendingCount > 0 })
	if err != nil {
		c.path.recordFailedDial()
		return nil, err
	}
	c.path.recordHandshake(first.handshakeTime)
	if target = first.server; c.servers.adoptURLs(target, first.hello.ServerURLs) {
		target = c.servers.getFirst()
	}
	candidates = c.servers.listFrom(target)
	for _, candidate := range candidates[:min(len(candidates), maxCandidateCount)] {
		if candidate.name == first.server.name {
			if !first.hello.IsAvoided {
				break
			}
			continue
		}
		ctx, cancel := context.WithTimeout(c.lifetime, candidateTimeout+2*first.handshakeTime)
		other, err := c.dialServer(ctx, candidate)
		if cancel(); err == nil && !other.hello.IsAvoided {
			first.discard()
			return other, nil
		}
		other.discard()
	}
	return first, nil
}
