package protocol

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/gobwas/ws"
)

// Errors of a LineReader.
var (
	ErrMessageTooLarge = errors.New("the WebSocket message is too large")
	ErrClosedByPeer    = errors.New("the peer closed the WebSocket")
)

// readBufferBytes holds a typical update.
const readBufferBytes = 2 << 10

// LineHandler receives what a peer sends. Arguments are valid only during the call.
type LineHandler interface {
	// HandleLine receives one non-empty line. An error ends the reading.
	HandleLine(line []byte) error
	// HandlePing receives the payload that a pong must repeat.
	HandlePing(payload []byte)
	HandlePong(payload []byte)
}

// ReadLines reads WebSocket messages from a blocking source until an error. side is the caller's own.
func ReadLines(source io.Reader, side ws.State, maxMessageBytes int64, handler LineHandler) error {
	reader, buffer := LineReader{Side: side, MaxMessageBytes: maxMessageBytes}, make([]byte, readBufferBytes)
	for {
		if _, err := reader.ReadOnce(source, buffer, handler); err != nil {
			return err
		}
	}
}

// LineReader decodes WebSocket messages that arrive in arbitrary pieces. Between messages it holds
// no buffer.
type LineReader struct {
	Side            ws.State // the caller's own
	MaxMessageBytes int64

	isFragmented bool
	isPart       bool   // the current message is a binary one from a server
	parts        []byte // the text of those since the last text message
	fragments    []byte // the payloads of the complete frames of an incomplete message
	partialFrame []byte

	// These are fields so that reading a header does not allocate.
	headerSource bytes.Reader
	headerBuffer [ws.MaxHeaderSize]byte
}

// GetBufferedBytes returns how much of an incomplete message r holds.
func (r *LineReader) GetBufferedBytes() int {
	return len(r.parts) + len(r.fragments) + len(r.partialFrame)
}

// ReadOnce makes one read from source, and passes the messages that it completes to handler. buffer is
// scratch space. After an error of source the caller may try again; any other error is final.
func (r *LineReader) ReadOnce(source io.Reader, buffer []byte, handler LineHandler) (byteCount int, err error) {
	data := buffer[:0:len(buffer)]
	if len(r.partialFrame) > 0 {
		if len(r.partialFrame) == cap(r.partialFrame) {
			r.partialFrame = slices.Grow(r.partialFrame, max(len(r.partialFrame), 2*readBufferBytes))
		}
		data = r.partialFrame
	}
	byteCount, readError := source.Read(data[len(data):cap(data)])
	data = data[:len(data)+byteCount]
	rest, err := r.decodeFrames(data, handler)
	switch {
	case err != nil || len(rest) == 0:
		r.partialFrame = nil
	case len(r.partialFrame) > 0 && len(rest) == len(data):
		r.partialFrame = data
	default:
		r.partialFrame = bytes.Clone(rest)
	}
	if err != nil {
		r.parts, r.fragments = nil, nil
		return byteCount, err
	}
	return byteCount, readError
}

// decodeFrames returns the incomplete frame at the end of data.
func (r *LineReader) decodeFrames(data []byte, handler LineHandler) (rest []byte, err error) {
	for len(data) > 0 {
		header, payload, err := r.decodeHeader(data)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && int64(len(payload)) < header.Length {
			break
		}
		if err != nil {
			return nil, err
		}
		payload, data = payload[:header.Length], payload[header.Length:]
		if header.Masked {
			ws.Cipher(payload, header.Mask, 0)
		}
		if err := r.handleFrame(header, payload, handler); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// decodeHeader checks the header at the start of data, and returns the bytes after it.
func (r *LineReader) decodeHeader(data []byte) (header ws.Header, rest []byte, err error) {
	r.headerSource.Reset(data)
	header, err = ws.ReadHeaderBuffer(&r.headerSource, r.headerBuffer[:])
	rest = data[len(data)-r.headerSource.Len():]
	r.headerSource.Reset(nil)
	state := r.Side
	if r.isFragmented {
		state = state.Set(ws.StateFragmented)
	}
	if err == nil {
		err = ws.CheckHeader(header, state)
	}
	if err == nil && !header.OpCode.IsControl() && header.Length > r.MaxMessageBytes-int64(len(r.parts)+len(r.fragments)) {
		err = ErrMessageTooLarge
	}
	return header, rest, err
}

func (r *LineReader) handleFrame(header ws.Header, payload []byte, handler LineHandler) (err error) {
	switch header.OpCode {
	case ws.OpClose:
		return parseClosePayload(payload)
	case ws.OpPing:
		handler.HandlePing(payload)
		return nil
	case ws.OpPong:
		handler.HandlePong(payload)
		return nil
	case ws.OpText, ws.OpBinary:
		r.isPart = header.OpCode == ws.OpBinary && r.Side.ClientSide()
	}
	if r.isFragmented || !header.Fin {
		payload = append(r.fragments, payload...)
	}
	if r.isFragmented, r.fragments = !header.Fin, nil; r.isFragmented {
		r.fragments = payload
		return nil
	}
	switch {
	case r.isPart:
		r.parts, err = appendPart(r.parts, payload)
		return err
	case r.Side.ClientSide() && bytes.HasPrefix(payload, []byte{OvertakingMarker}):
		payload = payload[1:]
	case len(r.parts) > 0:
		payload, r.parts = append(r.parts, payload...), nil
	}
	for line := range bytes.Lines(payload) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			if err := handler.HandleLine(line); err != nil {
				return err
			}
		}
	}
	return nil
}
