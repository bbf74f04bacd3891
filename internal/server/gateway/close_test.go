package gateway

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
)

// readCloseFrames reads to the end of the stream.
func (r *rawSocket) readCloseFrames() (statuses []ws.StatusCode) {
	require.NoError(r.t, r.SetReadDeadline(time.Now().Add(testTimeout)))
	for {
		messages, err := wsutil.ReadServerMessage(r.reader, nil)
		if errors.Is(err, io.EOF) {
			return statuses
		}
		require.NoError(r.t, err)
		require.Empty(r.t, statuses, "a frame follows the close frame")
		if messages[0].OpCode == ws.OpClose {
			status, _ := ws.ParseCloseFrameData(messages[0].Payload)
			statuses = append(statuses, status)
		}
	}
}

func TestCloseCodes(t *testing.T) {
	compile := func(frame ws.Frame) []byte { return ws.MustCompileFrame(ws.MaskFrame(frame)) }
	compileClose := func(status ws.StatusCode, reason string) []byte {
		return compile(ws.NewCloseFrame(ws.NewCloseFrameBody(status, reason)))
	}
	reservedBit := ws.NewTextFrame([]byte("{}"))
	reservedBit.Header.Rsv = ws.Rsv(true, false, false)
	forEachTransport(t, func(t *testing.T, adjust func(*Gateway)) {
		s := startServer(t, newStore(), adjust)
		for name, test := range map[string]struct {
			stream   []byte
			expected ws.StatusCode
		}{
			"normal close":           {compileClose(1000, "done"), 1000},
			"close without a code":   {compile(ws.NewCloseFrame(nil)), 0},
			"application code":       {compileClose(4000, ""), 4000},
			"registered code":        {compileClose(1013, ""), 1013},
			"client's own limit":     {compileClose(1009, ""), 1009},
			"reserved code":          {compileClose(1005, ""), 1002},
			"code below the range":   {compileClose(999, ""), 1002},
			"code above the range":   {compileClose(5000, ""), 1002},
			"half a code":            {compile(ws.NewCloseFrame([]byte{3})), 1002},
			"reason is not UTF-8":    {compileClose(1000, "\xff"), 1007},
			"text is not UTF-8":      {compile(ws.NewTextFrame([]byte("\xff"))), 1007},
			"text is not JSON":       {compile(ws.NewTextFrame([]byte("x"))), 1008},
			"unmasked frame":         {ws.MustCompileFrame(ws.NewTextFrame([]byte("{}"))), 1002},
			"reserved bit":           {compile(reservedBit), 1002},
			"reserved opcode":        {compile(ws.NewFrame(3, true, nil)), 1002},
			"stray continuation":     {compile(ws.NewFrame(ws.OpContinuation, true, nil)), 1002},
			"fragmented ping":        {compile(ws.NewFrame(ws.OpPing, false, nil)), 1002},
			"long ping":              {compile(ws.NewPingFrame(make([]byte, 126))), 1002},
			"negative length":        {[]byte("\x81\xff\x80\x00\x00\x00\x00\x00\x00\x00mask"), 1002},
			"length above the limit": {[]byte("\x81\xff\x00\x00\x00\x00\x01\x00\x00\x01mask"), 1009},
		} {
			socket := s.dial()
			_, err := socket.Write(test.stream)
			require.NoError(t, err)
			require.Equal(t, []ws.StatusCode{test.expected}, socket.readCloseFrames(), name)
		}
		remaining := s.dial()
		s.kill()
		require.Equal(t, []ws.StatusCode{ws.StatusGoingAway}, remaining.readCloseFrames())
	})
}

func TestClientThatEndsItsStreamWithoutACloseFrameGetsNone(t *testing.T) {
	socket := startServer(t, newStore()).dial()
	require.NoError(t, socket.Conn.(*net.TCPConn).CloseWrite())
	require.Empty(t, socket.readCloseFrames())
}
