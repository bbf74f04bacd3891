package gateway

import (
	"bytes"
	"unicode/utf8"

	"github.com/gobwas/ws"
)

// maxPartBytes arrive within a client's silence timeout on a link of 6 kB/s.
const maxPartBytes = 8 << 10

// byteOrderMark must not start the last part, since the WebSocket of Node.js removes it from a text message.
var byteOrderMark = []byte("\uFEFF")

// writeLeadingParts writes all but the last part of the message at maxHeaderBytes in buffer, each as a binary message: a
// browser shows nothing of a message until all of it has arrived, and would take a long download for silence. It returns
// the last part in the same form.
func (c *connection) writeLeadingParts(buffer []byte) (rest []byte, err error) {
	for c.acceptsParts && (len(buffer) > maxHeaderBytes+maxPartBytes || bytes.HasPrefix(buffer[maxHeaderBytes:], byteOrderMark)) && err == nil {
		end := min(maxHeaderBytes+maxPartBytes, len(buffer)-1) // the last part keeps at least the final newline
		for count := 1; count < utf8.UTFMax && !utf8.RuneStart(buffer[end]); count++ {
			end--
		}
		_, err = c.stream.Write(buffer[putHeader(buffer[:end], ws.OpBinary):end])
		buffer = buffer[end-maxHeaderBytes:]
		c.socket.growBacklog(len(buffer) + len(buffer)/32) // with the headers of frames and TLS records
	}
	return buffer, err
}
