package gateway

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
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

	_, isOpen := c.checkLiveness(time.Duration(c.lastReadTime.Load())+time.Hour, 0, time.Now())
	require.True(t, isOpen)
	_, isOpen = c.checkLiveness(s.getTime()+time.Hour, 0, time.Now())
	require.False(t, isOpen)
}

// receiveWithOvertaking returns the next lineCount lines in the order in which they are complete, and the size of their parts.
// It skips heartbeats, and the stale notice of a large first result that takes seconds under the race detector.
func receiveWithOvertaking(t *testing.T, socket *rawSocket, lineCount int) (lines []protocol.Response, byteCount int) {
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	var parts []byte
	for len(lines) < lineCount {
		message, opCode, err := wsutil.ReadServerData(socket.reader)
		require.NoError(t, err)
		byteCount += len(message)
		switch {
		case opCode == ws.OpBinary:
			require.LessOrEqual(t, len(message), maxPartBytes)
			if message[0] == protocol.DeflateMarker {
				message, err = io.ReadAll(flate.NewReader(bytes.NewReader(message[1:])))
				require.NoError(t, err)
			}
			require.True(t, utf8.Valid(message))
			parts, message = append(parts, message...), nil
		case message[0] == protocol.OvertakingMarker:
			message = message[1:]
		default:
			parts, message = nil, append(parts, message...)
		}
		for line := range bytes.Lines(message) {
			response, err := protocol.ParseResponse(bytes.TrimSuffix(line, []byte("\n")))
			require.NoError(t, err)
			if response.Type != protocol.TypeHeartbeat && response.Type != protocol.TypeStale {
				lines = append(lines, response)
			}
		}
	}
	return lines, byteCount
}

func makeRandomText(byteCount int) string {
	random := make([]byte, byteCount*3/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	return base64.StdEncoding.EncodeToString(random)
}

func TestLargeMessageIsCompressedWhereThatHalvesIt(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Heartbeat = time.Hour })
	for _, query := range []string{"?parts=true&deflate=true", "?parts=true&deflate=true&overtaking=true"} {
		socket := s.dialPath(protocol.SyncPath + query)
		for _, repeatCount := range []int{1200, 2340, 2341, 9400, 30_000} {
			repetitive, random := strings.Repeat("a😀é", repeatCount), makeRandomText(7*repeatCount)
			for text, maxBytes := range map[string]int{repetitive: len(repetitive) / 2, random + repetitive: 2 * len(random), random: len(random) + 100} {
				s.write("a", `"`+text+`"`)
				socket.send(`{"type":"query","id":1,"function":"keys:get","args":{"key":"a"}}`)
				lines, byteCount := receiveWithOvertaking(t, socket, 1)
				require.True(t, `"`+text+`"` == string(lines[0].Value))
				require.LessOrEqual(t, byteCount, maxBytes)
			}
		}
	}
}

func TestOnlyRepliesOvertakeALargeDownload(t *testing.T) {
	t.Parallel()
	const queryLine = `{"type":"query","id":1,"function":"keys:get","args":{"key":"large"}}`
	value := `"` + makeRandomText(12<<20) + `"` // more than the kernel's buffers hold
	for name, test := range map[string]struct {
		download, between string
		expectedTypes     []string
	}{
		"result":       {formatSubscribe(1, "keys:get", "large"), "", []string{"reply 2", "result 1"}},
		"query":        {queryLine, "", []string{"reply 2", "reply 1"}},
		"new identity": {queryLine, `{"type":"authenticate","token":""}`, []string{"reply 1", "authenticated 0", "reply 2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startServer(t, newStore())
			s.write("large", value)
			socket := s.dialPath(protocol.SyncPath + "?parts=true&overtaking=true")
			socket.send(test.download)
			c := s.registry.listConnections()[0]
			waitUntil(t, c.socket.hasBacklog)
			socket.send(strings.TrimSpace(test.between + "\n" + formatMutation(2, "a")))
			waitUntil(t, func() bool {
				return testutil.ToFloat64(s.metrics.requests.WithLabelValues(protocol.TypeMutation, "ok")) == 1
			})
			waitUntil(t, func() bool { return s.limits.getServerUsage()[resourceRequests] == 0 })
			lines, _ := receiveWithOvertaking(t, socket, len(test.expectedTypes))
			var types []string
			for _, line := range lines {
				types = append(types, fmt.Sprint(line.Type, " ", line.ID))
				require.True(t, line.ID != 1 || string(line.Value) == value, "a %s line has another value, of %d bytes", line.Type, len(line.Value))
			}
			require.Equal(t, test.expectedTypes, types)
		})
	}
}

func TestLargeReplyOfASequenceIsNoDownload(t *testing.T) {
	for _, isOrdered := range []bool{true, false} {
		c := &connection{output: output{partWriter: partWriter{acceptsOvertaking: true, hasLargeOrderedReply: isOrdered}}}
		buffer := newMessageBuffer()
		*buffer = append(*buffer, "small\n"+strings.Repeat("x", 2*maxBatchBytes)+"\n"...)
		rest := c.splitDownload(buffer, len(*buffer))
		require.Equal(t, isOrdered, c.download == nil)
		require.Equal(t, !isOrdered, string((*rest)[maxHeaderBytes:]) == "small\n")
	}
}

func TestGoClientReadsCompressedPartsAndRepliesThatOvertake(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore())
	repetitive := strings.Repeat("a😀é", 100_000)
	value := `"` + repetitive + makeRandomText(100_000) + `"`
	s.write("large", value)
	connected := newClient(t, client.Options{URLs: []string{s.url}, MaxStaleness: time.Hour, UsesCompression: true})
	log := subscribe(t, connected, "keys:get", "large")
	_, err := connected.Query(t.Context(), "keys:get", keyArguments{"small"})
	require.NoError(t, err)
	log.waitForValue(value)
	require.Less(t, int(testutil.ToFloat64(s.metrics.writtenBytes)), len(repetitive)/2)
}
