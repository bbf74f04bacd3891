package gateway

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

func TestLargeMessageArrivesInPartsOnRequest(t *testing.T) {
	forEachTransport(t, func(t *testing.T, adjust func(*Gateway)) {
		s := startServer(t, newStore(), adjust, func(g *Gateway) { g.timeouts.Heartbeat = time.Hour })
		value := `"` + strings.Repeat("a😀é", 100_000) + `"`
		s.write("a", value)
		socket := s.dialPath(protocol.SyncPath + "?parts=true")
		socket.send(`{"type":"query","id":1,"function":"keys:get","args":{"key":"a"}}`)
		var message []byte
		for opCode := ws.OpBinary; opCode == ws.OpBinary; {
			part, partOpCode, err := wsutil.ReadServerData(socket.reader)
			require.NoError(t, err)
			require.LessOrEqual(t, len(part), maxPartBytes)
			require.True(t, utf8.Valid(part))
			message, opCode = append(message, part...), partOpCode
		}
		response, err := protocol.ParseResponse(message[:len(message)-1])
		require.NoError(t, err)
		require.Equal(t, value, string(response.Value))
	})
}

// The WebSocket of Node.js removes a byte order mark from the start of a text message.
func TestLastPartDoesNotStartWithAByteOrderMark(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Heartbeat = time.Hour })
	value := `"` + strings.Repeat("\uFEFF", maxPartBytes) + `"`
	s.write("a", value)
	socket := s.dialPath(protocol.SyncPath + "?parts=true")
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	socket.send(`{"type":"query","id":1,"function":"keys:get","args":{"key":"a"}}`)
	var message string
	for opCode := ws.OpBinary; opCode == ws.OpBinary; {
		part, partOpCode, err := wsutil.ReadServerData(socket.reader)
		require.NoError(t, err)
		if opCode = partOpCode; opCode == ws.OpText {
			part = bytes.TrimPrefix(part, []byte("\uFEFF"))
		}
		message += string(part)
	}
	require.True(t, strings.Contains(message, value), "the message has %d bytes, and the value %d", len(message), len(value))
	require.True(t, strings.HasSuffix(message, "}\n"))
}

func TestClientThatAcceptsItsBacklogIsNotSilent(t *testing.T) {
	const valueBytes = 16 << 20 // more than the kernel's buffers hold
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Silence, g.timeouts.Write = time.Hour, 2*time.Hour })
	s.write("a", `"`+strings.Repeat("x", valueBytes)+`"`)
	socket := s.dial()
	socket.send(formatSubscribe(1, "keys:get", "a"))
	c := s.registry.listConnections()[0]
	waitUntil(t, c.socket.hasBacklog)
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := io.CopyN(io.Discard, socket.reader, valueBytes)
	require.NoError(t, err)

	_, isOpen := c.checkLiveness(time.Duration(c.lastReadTime.Load())+time.Hour, 0)
	require.True(t, isOpen)
	_, isOpen = c.checkLiveness(s.getTime()+time.Hour, 0)
	require.False(t, isOpen)
}
