package gateway

import (
	"bufio"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
)

func TestMalformedMutationStopsTheRestOfItsSequence(t *testing.T) {
	socket := startServer(t, newStore()).dial()
	const format = `{"type":"mutation","id":%d,"function":"keys:increment","args":{"key":%s},"requestId":%q,"sequence":1}`
	socket.send(fmt.Sprintf(format, 1, "NaN", protocol.NewRequestID()), fmt.Sprintf(format, 2, `"a"`, protocol.NewRequestID()))
	require.Zero(t, socket.expectError(errorcode.InvalidRequest, "args.key is not valid JSON").ID)
	socket.expectClose(ws.StatusPolicyViolation)
}

func TestRequestKeepsNoMoreThanItIsChargedFor(t *testing.T) {
	var memory budget.Account
	memory.Open(budget.New(1<<30), budget.CallerKey{})
	large := strings.Repeat("x", 1<<20)
	for _, fields := range []string{
		`"subscribe","resume":{"hash":%q}`, `"mutation","requestId":%q`, `"mutation","function":%q`,
		`"query","token":%q`, `"query","resume":{"hash":%q}`, `"mutation","group":[{"function":%q}]`,
	} {
		request, failure := decodeRequest(&memory, new(budget.Charge), fmt.Appendf(nil, `{"id":1,"type":`+fields+"}", large))
		require.Nil(t, failure)
		require.Less(t, len(encodeJSON(request)), estimateCallBytes(request.Call), fields)
	}
}

func TestHeadOpensNoEventStream(t *testing.T) {
	response, err := http.Head(startServer(t, newStore()).url + "/v1/subscribe?function=keys:get")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusMethodNotAllowed, response.StatusCode)
}

func TestRefusedRequestWithAnIncompleteBodyIsAnsweredAndClosed(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Write = 50 * time.Millisecond })
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "POST /v1/query HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer expired\r\nContent-Length: 100\r\n\r\n{")
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	response, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(response), "401 Unauthorized")
}

func TestHeaderLimitIsReportedAsJSON(t *testing.T) {
	reply := startServer(t, newStore()).sendHTTP(http.MethodGet, "/v1/subscribe?args="+strings.Repeat("1", 300_000), "")
	require.Equal(t, http.StatusRequestEntityTooLarge, reply.status)
	require.Contains(t, reply.Error.Message, "the limit is 262144")
}

func TestHeaderAboveTheLimitOfTheLibraryIsReportedAsJSON(t *testing.T) {
	for name, adjustments := range map[string][]func(*Gateway){"TCP": nil, "TLS": {enableTLS}} {
		t.Run(name, func(t *testing.T) {
			s := startServer(t, newStore(), adjustments...)
			_, address, _ := strings.Cut(s.url, "://")
			stream, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer stream.Close()
			if s.config.TLSConfig != nil {
				stream = tls.Client(stream, &tls.Config{InsecureSkipVerify: true})
			}
			require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
			reader := bufio.NewReader(stream)
			sendRequest := func(headerBytes, bodyBytes int) (status int, body string) {
				const format = "POST /v1/query HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nPadding: %s\r\nContent-Length: %d\r\n\r\n%s"
				call := `{"function":"keys:get"}` + strings.Repeat(" ", bodyBytes)
				_, _ = fmt.Fprintf(stream, format, address, strings.Repeat("1", headerBytes), len(call), call) // the server may stop reading
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				defer response.Body.Close()
				require.Equal(t, "application/json", response.Header.Get("Content-Type"))
				text, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				return response.StatusCode, string(text)
			}
			for range 3 { // neither bodies nor earlier headers count
				status, body := sendRequest(maxHTTPHeaderBytes-1000, maxRawHeaderBytes)
				require.Equal(t, http.StatusOK, status, body)
			}
			status, body := sendRequest(2*http.DefaultMaxHeaderBytes, 0)
			require.Equal(t, http.StatusRequestEntityTooLarge, status)
			require.Contains(t, body, `"code":"limit_exceeded"`)
			require.Contains(t, body, "the limit is 262144")
		})
	}
}

func TestOutputContinuesWhileATokenWaitsForItsKey(t *testing.T) {
	answers := make(chan struct{}, 1)
	answers <- struct{}{}
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-answers:
			_, _ = fmt.Fprintf(writer, `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"old","x":%q}]}`, strings.Repeat("A", 43))
		case <-request.Context().Done():
		}
	}))
	t.Cleanup(provider.Close)
	authenticator, err := auth.New(t.Context(), auth.Config{JWKSURL: provider.URL, Issuer: "issuer", Audience: "app"}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	token := jwt.New(jwt.SigningMethodEdDSA)
	token.Header["kid"] = "new"
	signed, err := token.SignedString(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	s := startServer(t, newStore(), func(g *Gateway) { g.config.Authenticator = authenticator })
	s.write("a", `"`+strings.Repeat("x", 512<<10)+`"`)
	socket := s.dial()
	require.NoError(t, socket.Conn.(*net.TCPConn).SetReadBuffer(64<<10))

	socket.send(formatSubscribe(1, "keys:get", "a"), `{"type":"authenticate","token":"`+signed+`"}`)
	s.waitForConnection(func(c *connection) bool { return c.isBlocked })
	for response := (protocol.Response{}); response.Type != protocol.TypeResult; {
		response, err = socket.receive()
		require.NoError(t, err)
	}
	require.Zero(t, s.countDisconnections(string(errorcode.Unavailable)), "the result came only after the wait for the key had timed out")
	close(answers)
}

func TestIsolatedServerEndsItsEventStreams(t *testing.T) {
	s := startServer(t, newStore(), shortenHeartbeat)
	response, err := (&http.Client{Timeout: testTimeout}).Get(s.url + "/v1/subscribe?function=keys:get")
	require.NoError(t, err)
	defer response.Body.Close()
	s.SetIsolated(true)
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)
}

func TestIncompleteHandshakeIsReportedAsJSON(t *testing.T) {
	reply := startServer(t, newStore()).sendHTTP(http.MethodGet, protocol.SyncPath, "", "Upgrade", "websocket")
	require.NotNil(t, reply.Error)
	require.Equal(t, errorcode.InvalidRequest, reply.Error.Code)
}

func TestResultThatCanNeverFitGetsAnError(t *testing.T) {
	s := startSmallServer(t)
	socket := s.dial().skipStaleNotices()
	s.write("a", `"`+strings.Repeat("x", testBudgetBytes/5)+`"`)
	for _, line := range []string{`{"type":"query","id":1,` + formatCopy(0) + "}", formatCopySubscribe(2, 0)} {
		socket.send(line)
		socket.expectError(errorcode.LimitExceeded, "a third of --client-memory")
	}
	s.write("a", "1")
	require.Equal(t, "1", string(socket.expect(protocol.TypeResult).Value), "the subscription stays open")
}
