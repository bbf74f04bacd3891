package protocol

import (
	"bytes"
	"compress/flate"
	"io"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

type lineRecorder struct{ lines []string }

func (r *lineRecorder) HandleLine(line []byte) error {
	r.lines = append(r.lines, string(line))
	return nil
}

func (*lineRecorder) HandlePing([]byte) {}
func (*lineRecorder) HandlePong([]byte) {}

func newDeflatedPart(t *testing.T, text string) ws.Frame {
	part := bytes.NewBuffer([]byte{DeflateMarker})
	compressor, err := flate.NewWriter(part, flate.BestSpeed)
	require.NoError(t, err)
	_, err = io.WriteString(compressor, text)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	return ws.NewBinaryFrame(part.Bytes())
}

func readFrames(maxMessageBytes int64, frames ...ws.Frame) ([]string, error) {
	var stream bytes.Buffer
	for _, frame := range frames {
		stream.Write(ws.MustCompileFrame(frame))
	}
	var recorder lineRecorder
	err := ReadLines(&stream, ws.StateClientSide, maxMessageBytes, &recorder)
	return recorder.lines, err
}

func TestClientJoinsPartsAroundAnOvertakingMessage(t *testing.T) {
	lines, err := readFrames(100, ws.NewBinaryFrame([]byte("plain ")), ws.NewTextFrame([]byte("\x1ereply\n")),
		newDeflatedPart(t, "deflated "), ws.NewTextFrame([]byte("end\n")), ws.NewTextFrame([]byte("next\n")))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, []string{"reply", "plain deflated end", "next"}, lines)
}

func TestClientRefusesDamagedAndOversizedParts(t *testing.T) {
	_, err := readFrames(100, ws.NewBinaryFrame([]byte{DeflateMarker, 0xff}))
	require.ErrorContains(t, err, "inflate a part")
	_, err = readFrames(1<<20, newDeflatedPart(t, strings.Repeat("x", MaxDeflatedBytes+1)))
	require.ErrorIs(t, err, ErrMessageTooLarge)
	_, err = readFrames(100, newDeflatedPart(t, strings.Repeat("x", 100)), ws.NewTextFrame([]byte("\n")))
	require.ErrorIs(t, err, ErrMessageTooLarge)
}
