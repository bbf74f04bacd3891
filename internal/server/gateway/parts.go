package gateway

import (
	"bytes"
	"net/url"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/klauspost/compress/flate"

	"github.com/readset/readset/internal/protocol"
)

// "Large messages" in docs/protocol.md specifies what this file writes. See journal/large-downloads.md.

// maxPartBytes arrive within a client's silence timeout on a link of 6 kB/s. Twice as many become one part if they shrink to that.
const maxPartBytes = protocol.MaxDeflatedBytes / 2

// byteOrderMark must not start the last part, since the WebSocket of Node.js removes it from a text message.
var byteOrderMark = []byte("\uFEFF")

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is valid
	return compressor
}}

// partWriter is the state of a connection's large messages.
type partWriter struct {
	// A browser shows nothing of a message until all of it has arrived, and without parts would take a long download for silence.
	acceptsParts                      bool
	acceptsDeflate, acceptsOvertaking bool
	// hasLargeOrderedReply means that output.lines may hold a large reply of a sequence, which the next reply must not overtake.
	hasLargeOrderedReply bool
	// download is the unwritten rest of a message that replies overtake, after maxHeaderBytes unused bytes; or nil.
	download      []byte
	downloadBytes int // of the buffer that holds download
}

func newPartWriter(parameters url.Values) partWriter {
	accepts := func(name string) bool { return parameters.Get("parts") == "true" && parameters.Get(name) == "true" }
	return partWriter{acceptsParts: accepts("parts"), acceptsDeflate: accepts("deflate"), acceptsOvertaking: accepts("overtaking")}
}

// hasLeadingPart reports whether the message at maxHeaderBytes in buffer cannot be written as a last part.
func (c *connection) hasLeadingPart(buffer []byte, isStarted bool) bool {
	maxBytes := maxPartBytes
	if c.acceptsDeflate && isStarted { // the last part is not compressed
		maxBytes /= 8
	}
	return len(buffer) > maxHeaderBytes+maxBytes || bytes.HasPrefix(buffer[maxHeaderBytes:], byteOrderMark)
}

// writeLeadingParts writes all but the last part of the message at maxHeaderBytes in buffer, and returns that part in the same form.
func (c *connection) writeLeadingParts(buffer []byte) (rest []byte, err error) {
	for isStarted := false; c.acceptsParts && c.hasLeadingPart(buffer, isStarted) && err == nil; isStarted = true {
		buffer, err = c.writePart(buffer)
		c.socket.growBacklog(len(buffer) + len(buffer)/32) // with the headers of frames and TLS records
	}
	return buffer, err
}

// findPartEnd returns the end of a part of up to maxBytes. The last part keeps at least the final newline.
func findPartEnd(buffer []byte, maxBytes int) int {
	end := min(maxHeaderBytes+maxBytes, len(buffer)-1)
	for count := 1; count < utf8.UTFMax && !utf8.RuneStart(buffer[end]); count++ {
		end--
	}
	return end
}

// writePart writes the start of the message at maxHeaderBytes in buffer as a binary message, and returns the rest in the same form.
func (c *connection) writePart(buffer []byte) (rest []byte, err error) {
	end := findPartEnd(buffer, maxPartBytes)
	frame := buffer[:end]
	if c.acceptsDeflate {
		deflated, deflatedEnd := newMessageBuffer(), findPartEnd(buffer, protocol.MaxDeflatedBytes)
		defer putBuffer(deflated)
		*deflated = appendDeflated(append(*deflated, protocol.DeflateMarker), buffer[maxHeaderBytes:deflatedEnd])
		if 2*(len(*deflated)-maxHeaderBytes) <= deflatedEnd-maxHeaderBytes {
			frame, end = *deflated, deflatedEnd
		}
	}
	return buffer[end-maxHeaderBytes:], c.writeFrame(frame, ws.OpBinary)
}

func appendDeflated(buffer, text []byte) []byte {
	compressor, output := compressors.Get().(*flate.Writer), bytes.NewBuffer(buffer)
	defer compressors.Put(compressor)
	compressor.Reset(output)
	_, _ = compressor.Write(text) // a bytes.Buffer does not fail
	_ = compressor.Close()
	return output.Bytes()
}

// writeFrame writes the payload at maxHeaderBytes in buffer.
func (c *connection) writeFrame(buffer []byte, opCode ws.OpCode) error {
	count, err := c.stream.Write(buffer[putHeader(buffer, opCode):])
	c.gateway.metrics.writtenBytes.Add(float64(count))
	return err
}

// splitDownload moves a large end of the message in buffer to download, and returns the rest. Queued responses end at linesEnd.
// They stay in the rest, so that later ones keep their order, unless the last is large itself.
func (c *connection) splitDownload(buffer *[]byte, linesEnd int) *[]byte {
	message, start, isOrdered := *buffer, linesEnd, c.hasLargeOrderedReply
	c.hasLargeOrderedReply = isOrdered && c.lines != nil
	if !c.acceptsOvertaking || c.isClosing || len(message) <= maxBatchBytes {
		return buffer
	}
	if linesEnd > maxHeaderBytes && !isOrdered {
		lastStart := maxHeaderBytes + bytes.LastIndexByte(message[maxHeaderBytes:linesEnd-1], '\n') + 1
		if linesEnd-lastStart > maxBatchBytes {
			start = lastStart
		}
	}
	if len(message)-start <= maxBatchBytes {
		return buffer
	}
	rest := getBuffer()
	*rest = append(*rest, message[:start]...)
	c.download, c.downloadBytes, c.hasRemainder = message[start-maxHeaderBytes:], len(message), true
	return rest
}

// continueDownload writes the responses that may overtake download, and then its next parts until the socket or the window is full.
func (c *connection) continueDownload() (err error) {
	canOvertake := c.lines != nil && len(*c.lines) <= maxBatchBytes && (c.orderedBytes == 0 || c.isClosing)
	if canOvertake {
		lines := c.takeLines()
		defer putBuffer(lines)
		*lines, c.hasLargeOrderedReply = slices.Insert(*lines, maxHeaderBytes, protocol.OvertakingMarker), false
		err = c.writeFrame(*lines, ws.OpText)
	}
	if len(c.controlFrames) > 0 && err == nil {
		_, err = c.stream.Write(c.controlFrames)
	}
	if c.controlFrames = nil; c.isClosing {
		c.download, c.lines = nil, nil
	}
	for minLength := len(c.download) - maxBatchBytes; len(c.download) > max(0, minLength) && err == nil && !c.socket.hasBacklog() && !c.awaitsWindow; {
		if c.hasLeadingPart(c.download, true) {
			c.download, err = c.writePart(c.download)
		} else {
			c.download, err = nil, c.writeFrame(c.download, ws.OpText)
		}
	}
	return err
}
