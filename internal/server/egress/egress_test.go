package egress

import (
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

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
