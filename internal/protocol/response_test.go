package protocol

import (
	"bytes"
	"encoding/json"
	"testing"
	"testing/iotest"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/protocol/errorcode"
)

func TestResponseCodecAgreesWithEncodingJSON(t *testing.T) {
	integer := rapid.Uint64Range(0, MaxInteger)
	rapid.Check(t, func(t *rapid.T) {
		response := rapid.SampledFrom([]Response{
			{Type: TypeResult, Value: []byte(`{"value":"}","id":[1]}`)},
			{Type: TypeReply, Value: []byte(`null`)},
			{Type: TypeDelta, Splices: []byte(`[1,2,"\"}"]`)},
			{Type: TypeUnchanged},
			{Type: TypeHeartbeat},
			{Type: TypeHello, Version: 1, HeartbeatIntervalMillis: 5000},
			{Type: TypeError, IsEnded: true, Error: NewError(errorcode.Overloaded, "line 1\nline 2")},
		}).Draw(t, "response")
		response.ID, response.Timestamp = integer.Draw(t, "id"), integer.Draw(t, "timestamp")
		expected, err := json.Marshal(response)
		require.NoError(t, err)
		require.Equal(t, string(expected)+"\n", string(AppendResponse(nil, &response)))
		parsed, err := ParseResponse(expected)
		require.NoError(t, err)
		require.Equal(t, response, parsed)
	})
}

func FuzzParseResponse(f *testing.F) {
	f.Add([]byte(`{"type":"reply","id":1,"timestamp":2,"value":[]}`))
	f.Add([]byte(`{"type":"error","error":{"code":"internal"}}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		response, ok := parseFrequentResponse(line)
		if !ok {
			return
		}
		reparsed, err := ParseResponse(bytes.TrimSuffix(AppendResponse(nil, &response), []byte("\n")))
		require.NoError(t, err)
		require.Equal(t, response, reparsed)
	})
}

type recordingHandler struct{ lines, pings []string }

func (h *recordingHandler) HandleLine(line []byte) error {
	h.lines = append(h.lines, string(line))
	return nil
}

func (*recordingHandler) HandlePong([]byte) {}

func (h *recordingHandler) HandlePing(payload []byte) { h.pings = append(h.pings, string(payload)) }

func compileFrames(frames ...ws.Frame) (stream []byte) {
	for _, frame := range frames {
		stream = append(stream, ws.MustCompileFrame(ws.MaskFrame(frame))...)
	}
	return stream
}

func readStream(stream []byte, maxMessageBytes int64) (*recordingHandler, error) {
	handler := &recordingHandler{}
	return handler, ReadLines(bytes.NewReader(stream), ws.StateServerSide, maxMessageBytes, handler)
}

var fragmentedStream = compileFrames(
	ws.NewFrame(ws.OpText, false, []byte("one\r\n\nt")),
	ws.NewPingFrame([]byte("ping")),
	ws.NewFrame(ws.OpContinuation, true, []byte("wo")),
	ws.NewTextFrame([]byte("three\n")),
	ws.NewCloseFrame(nil),
	ws.NewTextFrame([]byte("after close")),
)

func TestReadLinesJoinsFragments(t *testing.T) {
	handler, err := readStream(fragmentedStream, 9)
	require.ErrorIs(t, err, ErrClosedByPeer)
	require.Equal(t, &recordingHandler{lines: []string{"one", "two", "three"}, pings: []string{"ping"}}, handler)
}

func TestReadLinesLimitsTheSumOfFragments(t *testing.T) {
	handler, err := readStream(fragmentedStream, 8)
	require.ErrorIs(t, err, ErrMessageTooLarge)
	require.Empty(t, handler.lines)
}

func TestReadLinesDiscardsATruncatedMessage(t *testing.T) {
	firstMessageBytes := len(fragmentedStream) - len(compileFrames(ws.NewTextFrame([]byte("three\n")), ws.NewCloseFrame(nil), ws.NewTextFrame([]byte("after close"))))
	for length := range firstMessageBytes {
		handler, err := readStream(fragmentedStream[:length], 100)
		require.Error(t, err)
		require.Empty(t, handler.lines, "length %d", length)
	}
}

func TestReadLinesDiscardsAMessageInterruptedByClose(t *testing.T) {
	handler, err := readStream(compileFrames(ws.NewFrame(ws.OpText, false, []byte("one")), ws.NewCloseFrame(nil)), 100)
	require.Error(t, err)
	require.Empty(t, handler.lines)
}

func FuzzReadLines(f *testing.F) {
	f.Add(fragmentedStream)
	f.Fuzz(func(t *testing.T, stream []byte) {
		handler, err := readStream(stream, 64)
		require.Error(t, err)
		byteByByte := &recordingHandler{}
		require.Equal(t, err, ReadLines(iotest.OneByteReader(bytes.NewReader(stream)), ws.StateServerSide, 64, byteByByte))
		require.Equal(t, handler, byteByByte)
		for _, line := range handler.lines {
			require.LessOrEqual(t, len(line), 64)
		}
	})
}
