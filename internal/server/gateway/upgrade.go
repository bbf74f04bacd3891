package gateway

import (
	"bufio"
	"net"
	"net/http"
	"time"

	"github.com/gobwas/ws"
)

// bufferingHijacker makes the socket keep what is written after Hijack, until the first write of the detached socket.
type bufferingHijacker struct{ http.ResponseWriter }

// Hijack implements http.Hijacker.
func (h bufferingHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	stream, buffered, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err == nil {
		getSocket(stream).isUpgrading = true
	}
	return stream, buffered, err
}

// upgradeRequest returns the stream of a WebSocket, or nil after a failure. The handshake's response leaves with the first message,
// which saves the server a write, the network a packet and the client a read.
func (g *Gateway) upgradeRequest(writer http.ResponseWriter, request *http.Request) net.Conn {
	stream, buffered, _, err := ws.HTTPUpgrader{}.Upgrade(request, bufferingHijacker{writer})
	// A client may send nothing before the handshake's response, so the buffer can be dropped.
	if stream == nil || err == nil && buffered.Reader.Buffered() == 0 {
		return stream
	}
	// Each of these fails only if the client has gone.
	s := getSocket(stream)
	_ = s.SetWriteDeadline(time.Now().Add(g.timeouts.Write))
	_, _ = s.Conn.Write(s.upgradeResponse)
	s.isUpgrading = false
	_ = stream.Close()
	return nil
}
