package gateway

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/function"
)

// maxRawHeaderBytes bounds what a socket reads for one HTTP header, separators and TLS included. It is below the limit of
// net/http, which answers in plain text.
const maxRawHeaderBytes = 2 * maxHTTPHeaderBytes

// headerState is a socket's progress through an HTTP header. net/http orders its reads and its calls of ConnState.
type headerState struct {
	isAwaited, isTooLarge bool
	byteCount             int
	memory                *uploadMemory
	releaseMemory         func() // nil while the header is small
}

// readWithinHeaderLimit ends the input at maxRawHeaderBytes of a header, so that no handler runs for it.
func (s *socket) readWithinHeaderLimit(buffer []byte) (int, error) {
	header := &s.header
	if !header.isAwaited {
		return s.Conn.Read(buffer)
	}
	if header.byteCount >= maxRawHeaderBytes {
		header.isTooLarge = true
		return 0, io.EOF
	}
	if err := s.reserveHeaderMemory(); err != nil {
		return 0, err
	}
	count, err := s.Conn.Read(buffer)
	header.byteCount += count
	return count, err
}

// observeConnectionState is the ConnState of the HTTP server. That reports StateActive once it has stopped reading a header,
// also after a failure, and before it answers.
func (g *Gateway) observeConnectionState(stream net.Conn, state http.ConnState) {
	s, isIdle := getSocket(stream), state == http.StateNew || state == http.StateIdle
	g.idleSockets.setIdle(s, isIdle)
	if s.header.releaseMemory != nil {
		s.header.releaseMemory()
		s.header.releaseMemory = nil
	}
	if isIdle {
		s.header = headerState{isAwaited: true, memory: g.headerMemory}
	} else if state == http.StateActive {
		if s.header.isAwaited = false; s.header.isTooLarge {
			refuseHeader(stream)
		}
	}
}

// refuseHeader answers a header above maxRawHeaderBytes, and closes stream.
func refuseHeader(stream net.Conn) {
	failure := function.NewLimitError("the HTTP header, with the URL, has over %d bytes; the limit is %d", maxRawHeaderBytes, maxHTTPHeaderBytes)
	body := append(appendBody(nil, &protocol.Response{Error: toClientError(failure, false)}), '\n')
	response := http.Response{
		StatusCode: statusByCode[failure.Code], ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {"application/json"}}, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	// Each of these fails only if the client has gone. Closing with unread input would reset the connection, which may
	// destroy the response.
	_ = stream.SetDeadline(time.Now().Add(closeTimeout))
	_ = response.Write(stream)
	_, _ = io.Copy(io.Discard, getSocket(stream).Conn)
	_ = stream.Close()
}
