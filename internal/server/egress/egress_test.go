package egress

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
)

// No test here opens a socket to a refused address: each calls a check directly, or replaces the transport.

func TestSocketAddresses(t *testing.T) {
	for _, host := range []string{"169.254.0.1", "169.254.169.254", "::ffff:169.254.169.254", "64:ff9b::a9fe:a9fe", "fe80::1", "fe80::1%eth0", "fd00:ec2::254", "100.100.100.200"} {
		require.ErrorContains(t, checkSocketAddress("tcp", net.JoinHostPort(host, "80"), nil), "may not reach", host)
	}
	for _, host := range []string{"127.0.0.1", "::1", "10.1.2.3", "169.255.0.1", "fd00::1", "192.0.2.1", "64:ff9b::c000:201"} {
		require.NoError(t, checkSocketAddress("tcp", net.JoinHostPort(host, "80"), nil), host)
	}
}

// redirectingTransport opens no socket. It redirects each request to the URL in its parameter next, or else to itself.
type redirectingTransport struct{ urls []string }

func (r *redirectingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	r.urls = append(r.urls, request.URL.String()+request.Referer())
	location := request.URL.String()
	if next := request.URL.Query().Get("next"); next != "" {
		location = next
	}
	return &http.Response{StatusCode: http.StatusFound, Header: http.Header{"Location": {location}}, Body: http.NoBody}, nil
}

func readURL(client *http.Client, target string) ([]byte, error) {
	response, err := client.Get(target)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func TestRedirects(t *testing.T) {
	for _, test := range []struct {
		next, expectedError string
		expectedCount       int
	}{
		{"https://a.invalid/", "more than 10 redirects", 11},
		{"http://a.invalid/", "from https to http", 1},
		{"https://169.254.0.1/", "may not reach", 1},
	} {
		transport := &redirectingTransport{}
		_, err := readURL(NewClient(t.Context(), transport), "https://a.invalid/secret?next="+url.QueryEscape(test.next))
		require.ErrorContains(t, err, test.expectedError)
		require.Len(t, transport.urls, test.expectedCount)
		for _, later := range transport.urls[1:] {
			require.Equal(t, test.next, later, "it has no Referer")
		}
	}
}

func TestLimitOfAResponseAppliesAfterDecompression(t *testing.T) {
	mock := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Encoding", "gzip")
		compressor, _ := gzip.NewWriterLevel(writer, gzip.HuffmanOnly)
		_, _ = compressor.Write(make([]byte, function.MaxHTTPBodyBytes+len(request.URL.RawQuery)))
		_ = compressor.Close()
	}))
	defer mock.Close()
	client := NewClient(t.Context(), NewTransport())
	body, err := readURL(client, mock.URL)
	require.NoError(t, err)
	require.Len(t, body, function.MaxHTTPBodyBytes)
	_, err = readURL(client, mock.URL+"?1")
	require.ErrorContains(t, err, "exceeds the limit")
}

func TestRequestsEndWithTheAction(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	cause := errors.New("the action has ended")
	mock := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel(cause)
		<-request.Context().Done()
	}))
	defer mock.Close()
	for range 2 {
		_, err := readURL(NewClient(ctx, NewTransport()), mock.URL)
		require.ErrorIs(t, err, cause)
	}
}

// chainTransport opens no socket. It redirects to each of locations in turn, and records the credentials of each request.
type chainTransport struct{ locations, credentials []string }

func (c *chainTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	c.credentials = append(c.credentials, request.Header.Get("Authorization")+request.Header.Get("Cookie"))
	if len(c.credentials) > len(c.locations) {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusFound, Header: http.Header{"Location": {c.locations[len(c.credentials)-1]}}, Body: http.NoBody}, nil
}

func TestCredentialsStayWithinTheFirstOrigin(t *testing.T) {
	for _, otherOrigin := range []string{"http://tenant.a.invalid/", "http://a.invalid:8080/", "http://b.invalid/"} {
		transport := &chainTransport{locations: []string{"http://a.invalid:80/moved", otherOrigin, "/again", "http://a.invalid/"}}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://a.invalid/", nil)
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"a"}, "Cookie": {"c"}}
		response, err := NewClient(t.Context(), transport).Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, []string{"ac", "ac", "", "", ""}, transport.credentials, otherOrigin)
	}
}

func TestLimitAppliesToTheResultOfDecodeBody(t *testing.T) {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(make([]byte, function.MaxHTTPBodyBytes+1))
	require.NoError(t, compressor.Close())
	body, err := DecodeBody(&http.Response{Header: http.Header{"Content-Encoding": {"x-gzip"}}, Body: io.NopCloser(&compressed)}, func(int) error { return nil })
	require.NoError(t, err)
	_, err = io.ReadAll(body)
	require.ErrorContains(t, err, "exceeds the limit")
}

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// droppingConnection loses what is written to it once isDead is set.
type droppingConnection struct {
	net.Conn
	isDead atomic.Bool
}

func (c *droppingConnection) Write(content []byte) (int, error) {
	if c.isDead.Load() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, listener, dialed := NewTransport(), make(pipeListener), make(chan *droppingConnection, 16)
		transport.Proxy, transport.Protocols = nil, new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			connection := &droppingConnection{Conn: local}
			listener <- remote
			dialed <- connection
			return connection, nil
		}
		service := &http.Server{Handler: http.NotFoundHandler(), Protocols: transport.Protocols}
		go func() { _ = service.Serve(listener) }()
		defer service.Close()
		defer close(listener)
		client := NewClient(t.Context(), transport)
		client.Timeout = 4 * time.Second
		_, err := readURL(client, "http://a.invalid/")
		require.NoError(t, err)
		(<-dialed).isDead.Store(true)
		for range 8 {
			_, err = readURL(client, "http://a.invalid/")
		}
		require.NoError(t, err)
	})
}
