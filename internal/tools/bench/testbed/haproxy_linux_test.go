package testbed

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropPackets makes the kernel ignore all that arrives for connection, as a machine without power does.
func dropPackets(t *testing.T, connection net.Conn) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if assert.NoError(t, err) {
		assert.NoError(t, raw.Control(func(descriptor uintptr) {
			filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter))
		}))
	}
}

// startDocumentedHAProxy uses the configuration of the manual without TLS, and returns a client of it.
func startDocumentedHAProxy(t *testing.T, serverAddress string) *http.Client {
	manual, err := os.ReadFile("../../../../docs/proxies.md")
	require.NoError(t, err)
	_, config, _ := strings.Cut(string(manual), "```haproxy\n")
	config, _, _ = strings.Cut(config, "```")
	config = strings.NewReplacer(
		"0.0.0.0:443 ssl crt /etc/readset/site.pem alpn h2,http/1.1", "fd@3", "10.0.0.1:7411", serverAddress, "10.0.0.2:7411", serverAddress,
		"global\n", "global\n    nbthread 1\n    maxconn 100\n",
	).Replace(config)
	configPath := filepath.Join(t.TempDir(), "haproxy.conf")
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	defer socket.Close()
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", configPath)
	command.ExtraFiles = []*os.File{socket}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	dialProxy := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, listener.Addr().String())
	}
	return &http.Client{Transport: &http.Transport{DialContext: dialProxy}, Timeout: 40 * time.Second}
}

func TestDocumentedHAProxyEndsARequestToALostMachine(t *testing.T) {
	if _, err := exec.LookPath("haproxy"); err != nil && os.Getenv("CI") == "" {
		t.Skip("needs haproxy on PATH")
	}
	// Only the first is acknowledged in full, so that the proxy has nothing to retransmit.
	for _, bodyBytes := range []int{0, 1 << 20} {
		t.Run(fmt.Sprint(bodyBytes, " bytes"), func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodPost {
					return
				}
				connection, _, err := http.NewResponseController(writer).Hijack()
				if assert.NoError(t, err) {
					defer connection.Close()
					time.Sleep(300 * time.Millisecond) // for a delayed acknowledgment
					dropPackets(t, connection)
					<-t.Context().Done()
				}
			}))
			t.Cleanup(server.Close)
			client := startDocumentedHAProxy(t, server.Listener.Addr().String())
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://proxy/v1/query", strings.NewReader(strings.Repeat(" ", bodyBytes)))
			require.NoError(t, err)
			response, err := client.Do(request)
			if err == nil { // otherwise the proxy has closed the connection during the upload
				defer response.Body.Close()
				require.Equal(t, http.StatusBadGateway, response.StatusCode)
			} else {
				require.NotZero(t, bodyBytes, err)
				require.NotErrorIs(t, err, context.DeadlineExceeded)
			}
		})
	}
}
