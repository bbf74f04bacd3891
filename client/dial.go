package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
)

// maxHelloBytes bounds a message that precedes the first request.
const maxHelloBytes = 1 << 20

// dialedSocket is a WebSocket whose hello has arrived, and on which nothing has been sent.
type dialedSocket struct {
	server    server
	socket    net.Conn
	hello     protocol.Response
	helloText []byte
	// dialTime precedes the server's reading of its clock for hello.
	dialTime time.Time
	// received holds all bytes that followed the handshake, for the connection to read again.
	received []byte
}

var errConnectTimeout = errors.New("no answer to the TCP handshake")

// dialServer sets hasConnected once TCP has connected, and fails with errConnectTimeout if that takes connectTimeout.
func (c *Client) dialServer(ctx context.Context, target server, connectTimeout time.Duration, hasConnected *atomic.Bool) (*dialedSocket, error) {
	dialer := ws.Dialer{TLSConfig: c.options.TLSConfig, NetDial: func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		socket, err := c.options.Dial(ctx, network, address)
		if deadline, _ := ctx.Deadline(); err != nil && !time.Now().Before(deadline) {
			return nil, fmt.Errorf("dial %s: %w", address, errConnectTimeout)
		}
		if err == nil {
			hasConnected.Store(true)
		}
		return socket, err
	}}
	dialTime := time.Now()
	socket, buffered, _, err := dialer.Dial(ctx, target.getSyncURL(&c.options))
	if err != nil {
		return nil, err
	}
	d := &dialedSocket{server: target, socket: socket, dialTime: dialTime}
	var source io.Reader = socket
	if buffered != nil { // the first read takes all of it
		source = io.MultiReader(io.LimitReader(buffered, int64(buffered.Buffered())), socket)
	}
	keepOpen := context.AfterFunc(ctx, d.discard)
	err = d.readHello(source)
	if !keepOpen() {
		return nil, fmt.Errorf("wait for the hello of %s: %w", target.url, ctx.Err())
	}
	if err != nil {
		d.discard()
		return nil, err
	}
	return d, nil
}

// readHello ignores an error that follows the hello, since the connection meets it again.
func (d *dialedSocket) readHello(source io.Reader) (err error) {
	var received bytes.Buffer
	reader, buffer := protocol.LineReader{Side: ws.StateClientSide, MaxMessageBytes: maxHelloBytes}, make([]byte, ws.DefaultClientReadBufferSize)
	for d.hello.Type == "" && err == nil {
		_, err = reader.ReadOnce(io.TeeReader(source, &received), buffer, d)
	}
	if d.hello.Type == "" {
		return err
	}
	d.received = received.Bytes()
	return nil
}

// HandleLine implements protocol.LineHandler.
func (d *dialedSocket) HandleLine(line []byte) error {
	response, err := protocol.ParseResponse(line)
	if err == nil && response.Type == protocol.TypeHello {
		d.hello, d.helloText = response, bytes.Clone(line)
	}
	return nil
}

// HandlePing implements protocol.LineHandler.
func (*dialedSocket) HandlePing([]byte) {}

// HandlePong implements protocol.LineHandler.
func (*dialedSocket) HandlePong([]byte) {}

// discard closes d, unless it is nil. It does not block.
func (d *dialedSocket) discard() {
	if d != nil {
		go closeSocket(d.socket, ws.StatusNormalClosure)
	}
}
