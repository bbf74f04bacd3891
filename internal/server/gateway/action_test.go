package gateway

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowAndOversizedBodiesOfRoutesAreRefused(t *testing.T) {
	t.Parallel()
	tooLarge := strings.Repeat("x", maxRouteBodyBytes+1)
	for name, test := range map[string]struct {
		timeout        time.Duration
		text, expected string
	}{
		"slow":     {10 * time.Millisecond, "Content-Length: 2\r\n\r\nx", "408 the request body did not arrive within 10ms"},
		"declared": {time.Minute, fmt.Sprintf("Content-Length: %d\r\nExpect: 100-continue\r\n\r\n", len(tooLarge)), "0 the request body exceeds the limit of 4194304 bytes"},
		"chunked":  {time.Minute, fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(tooLarge), tooLarge), "0 the request body exceeds the limit of 4194304 bytes"},
	} {
		listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if _, status, failure := readRouteBody(writer, request, request.Body, test.timeout); failure != nil {
				writer.Header().Set("Failure", fmt.Sprint(status, " ", failure.Message))
			}
		}))
		t.Cleanup(listener.Close)
		socket, err := net.Dial("tcp", listener.Listener.Addr().String())
		require.NoError(t, err)
		_, err = fmt.Fprint(socket, "POST / HTTP/1.1\r\nHost: localhost\r\n", test.text)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.NoError(t, socket.Close())
		require.Equal(t, test.expected, response.Header.Get("Failure"), name)
	}
}
