// Package egress sends the HTTP requests of actions.
//
// It refuses the addresses at which clouds serve the credentials of a machine, since an action may fetch a URL that a user has
// supplied. It allows loopback and private networks, where an app's own services are.
package egress

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/readset/readset/internal/server/function"
)

const (
	// DefaultTimeout bounds a request with its redirects and its response body.
	DefaultTimeout   = 30 * time.Second
	maxRedirectCount = 10
	maxHeaderBytes   = 256 << 10
	maxIdleCount     = 1024
)

var (
	// metadataAddresses are the metadata services outside the link-local ranges: those of AWS and Google Cloud for IPv6, of
	// Alibaba Cloud, of Azure's host agent, and of Oracle Cloud.
	metadataAddresses = map[netip.Addr]bool{
		netip.MustParseAddr("fd00:ec2::254"): true, netip.MustParseAddr("fd00:ec2::23"): true, netip.MustParseAddr("fd20:ce::254"): true,
		netip.MustParseAddr("100.100.100.200"): true, netip.MustParseAddr("168.63.129.16"): true, netip.MustParseAddr("192.0.0.192"): true,
	}
	nat64Prefix = netip.MustParsePrefix("64:ff9b::/96")
)

// checkAddress returns an error for an address that actions may not reach.
func checkAddress(address netip.Addr) error {
	address = address.WithZone("").Unmap()
	if nat64Prefix.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	if address.IsLinkLocalUnicast() || metadataAddresses[address] {
		return fmt.Errorf("%v is a link-local or metadata address, which actions may not reach", address)
	}
	return nil
}

// checkSocketAddress runs after name resolution and before each connection attempt, so no name can hide an address.
func checkSocketAddress(_, address string, _ syscall.RawConn) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	return checkAddress(parsed.Addr())
}

// NewTransport returns the connection pool of a server. It uses the proxy in HTTPS_PROXY, HTTP_PROXY and NO_PROXY.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		DialContext:            (&net.Dialer{Timeout: DefaultTimeout, Control: checkSocketAddress}).DialContext,
		ForceAttemptHTTP2:      true,
		HTTP2:                  NewHTTP2Config(),
		MaxIdleConns:           maxIdleCount,
		MaxIdleConnsPerHost:    maxIdleCount,
		IdleConnTimeout:        30 * time.Second,
		TLSHandshakeTimeout:    DefaultTimeout,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}
}

// NewHTTP2Config returns the settings with which a transport closes a connection whose peer has become unreachable. The timeout of
// a request ends only its stream, so without pings every later request would use that connection too.
func NewHTTP2Config() *http.HTTP2Config {
	return &http.HTTP2Config{SendPingTimeout: 15 * time.Second, PingTimeout: 10 * time.Second}
}

// NewClient returns a client whose requests all end with ctx.
func NewClient(ctx context.Context, transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: limitedTransport{ctx, transport}, CheckRedirect: checkRedirect, Timeout: DefaultTimeout}
}

func checkRedirect(next *http.Request, previous []*http.Request) error {
	switch {
	case len(previous) > maxRedirectCount:
		return fmt.Errorf("more than %d redirects", maxRedirectCount)
	case previous[len(previous)-1].URL.Scheme == "https" && next.URL.Scheme != "https":
		return errors.New("a redirect from https to http, which would send the request unencrypted")
	}
	next.Header.Del("Referer") // the previous URL may hold a token
	// net/http would keep these for a subdomain, and for another port or scheme.
	if slices.ContainsFunc(previous, func(earlier *http.Request) bool { return getOrigin(earlier.URL) != getOrigin(next.URL) }) {
		for _, name := range []string{"Authorization", "Cookie", "Cookie2", "Proxy-Authorization"} {
			next.Header.Del(name)
		}
	}
	return nil
}

func getOrigin(target *url.URL) [3]string {
	defaultPort := "80"
	if target.Scheme == "https" {
		defaultPort = "443"
	}
	return [3]string{target.Scheme, strings.ToLower(target.Hostname()), cmp.Or(target.Port(), defaultPort)}
}

// SetEscapedPath makes the transport send path as it is. net/url would decode it, and so turn an escaped slash into a
// separator, if it also has a character such as "|".
func SetEscapedPath(request *http.Request, path string) {
	target := request.URL
	target.Path, _ = url.PathUnescape(path) // the comparison below detects a malformed escape
	target.RawPath = path
	if target.EscapedPath() == path {
		return
	}
	// The transport sends Opaque unchanged, or as an absolute URL if it starts with "//", which a proxy for HTTP requires.
	proxy, _ := http.ProxyFromEnvironment(request) // the transport reports the error
	target.Opaque = path
	if strings.HasPrefix(path, "//") || proxy != nil && target.Scheme == "http" {
		target.Opaque = "//" + target.Host + path
	}
}

type limitedTransport struct {
	lifetime context.Context
	inner    http.RoundTripper
}

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	err := context.Cause(t.lifetime)
	// With a proxy, the dialer sees only the proxy's address.
	if address, parseErr := netip.ParseAddr(request.URL.Hostname()); parseErr == nil && err == nil {
		err = checkAddress(address)
	}
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // err is the cause
		}
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	stop := context.AfterFunc(t.lifetime, func() { cancel(context.Cause(t.lifetime)) })
	release := func() {
		stop()
		cancel(nil)
	}
	response, err := t.inner.RoundTrip(request.WithContext(ctx))
	if err != nil {
		release()
		return nil, err
	}
	response.Body = limitBody(response.Body, release)
	return response, nil
}

func limitBody(body io.ReadCloser, release func()) io.ReadCloser {
	return &limitedBody{ReadCloser: http.MaxBytesReader(nil, body, function.MaxHTTPBodyBytes), release: release}
}

// limitedBody counts the bytes after decompression.
type limitedBody struct {
	io.ReadCloser
	release func()
}

func (b *limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		err = fmt.Errorf("the response body exceeds the limit of %d bytes", function.MaxHTTPBodyBytes)
	}
	return count, err
}

func (b *limitedBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}
