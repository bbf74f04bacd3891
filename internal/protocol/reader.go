package protocol

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// Errors of ReadLines.
var (
	ErrMessageTooLarge = wsutil.ErrMessageTooLarge
	ErrClosedByPeer    = errors.New("the peer closed the WebSocket")
)

// maxPooledBytes keeps the buffer of an unusually large message out of the pool.
const maxPooledBytes = 1 << 20

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// LineHandler receives what a peer sends. Arguments are valid only during the call.
type LineHandler interface {
	// HandleLine receives one non-empty line. An error ends ReadLines.
	HandleLine(line []byte) error
	// HandlePing receives the payload that a pong must repeat.
	HandlePing(payload []byte)
}

// ReadLines reads WebSocket messages until an error. side is the
// caller's own side. While it waits, it holds no buffer but that of source.
func ReadLines(source *bufio.Reader, side ws.State, maxMessageBytes int64, handler LineHandler) error {
	handleControlFrame := func(header ws.Header, frame io.Reader) error {
		payload, err := io.ReadAll(frame)
		if header.OpCode == ws.OpClose {
			return ErrClosedByPeer
		}
		if err == nil && header.OpCode == ws.OpPing {
			handler.HandlePing(payload)
		}
		return err
	}
	reader := &wsutil.Reader{Source: source, State: side, MaxMessageSize: maxMessageBytes, OnIntermediate: handleControlFrame}
	for {
		header, err := reader.NextFrame()
		switch {
		case err != nil:
		case header.OpCode.IsControl():
			err = handleControlFrame(header, reader)
		default:
			err = readMessage(reader, handler)
		}
		if err != nil {
			return err
		}
	}
}

func readMessage(message io.Reader, handler LineHandler) error {
	buffer := messageBuffers.Get().(*bytes.Buffer)
	defer func() {
		if buffer.Cap() <= maxPooledBytes {
			buffer.Reset()
			messageBuffers.Put(buffer)
		}
	}()
	if _, err := buffer.ReadFrom(message); err != nil {
		return err
	}
	for line := range bytes.Lines(buffer.Bytes()) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			if err := handler.HandleLine(line); err != nil {
				return err
			}
		}
	}
	return nil
}
