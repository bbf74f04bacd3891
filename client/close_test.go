package client

import (
	"net"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

func TestClientClosesWithTheCodeOfItsCause(t *testing.T) {
	compileText := func(text string) []byte { return ws.MustCompileFrame(ws.NewTextFrame([]byte(text))) }
	for name, test := range map[string]struct {
		stream   []byte // nil closes the Client
		expected ws.StatusCode
	}{
		"closed client":     {nil, 1000},
		"drain":             {compileText(`{"type":"drain"}`), 1001},
		"malformed line":    {compileText(`{`), 1002},
		"masked frame":      {ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame([]byte("{}")))), 1002},
		"too large message": {[]byte("\x81\x7f\x00\x00\x00\x01\x00\x00\x00\x00"), 1009},
		"server's close":    {ws.MustCompileFrame(protocol.NewCloseFrame(1008, "overloaded")), 1008},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			connected := make(chan struct{}, 1)
			client, err := New(Options{URLs: []string{"http://" + listener.Addr().String()}, OnConnectionChange: func(_ string, err error) {
				if err == nil {
					connected <- struct{}{}
				}
			}})
			require.NoError(t, err)
			defer client.Close()
			socket, err := listener.Accept()
			require.NoError(t, err)
			defer socket.Close()
			require.NoError(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
			_, err = ws.Upgrade(socket)
			require.NoError(t, err)
			_, err = socket.Write(append(compileText(`{"type":"hello","version":1,"heartbeatIntervalMs":60000}`), test.stream...))
			require.NoError(t, err)
			if <-connected; test.stream == nil {
				client.Close()
			}
			messages, err := wsutil.ReadClientMessage(socket, nil)
			if err == nil && messages[0].OpCode == ws.OpText { // the first ping
				messages, err = wsutil.ReadClientMessage(socket, nil)
			}
			require.NoError(t, err)
			require.Equal(t, ws.OpClose, messages[0].OpCode)
			status, _ := ws.ParseCloseFrameData(messages[0].Payload)
			require.Equal(t, test.expected, status)
		})
	}
}
