package auth

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// OriginPolicy decides which web pages may call a server. Pages on loopback and on the server's
// own origin always may.
type OriginPolicy struct {
	origins, hosts     map[string]bool
	isLoopbackListener bool
}

// NewOriginPolicy returns a policy that also allows origins, each "scheme://host[:port]" or "*".
func NewOriginPolicy(origins []string, isLoopbackListener bool) (*OriginPolicy, error) {
	policy := &OriginPolicy{origins: map[string]bool{}, hosts: map[string]bool{}, isLoopbackListener: isLoopbackListener}
	for _, origin := range origins {
		origin = strings.ToLower(strings.TrimSuffix(origin, "/"))
		policy.origins[origin] = true
		if origin == "*" {
			continue
		}
		parsed, err := url.Parse(origin)
		if err != nil || parsed.Host == "" || origin != parsed.Scheme+"://"+parsed.Host || strings.Contains(origin, "*") {
			return nil, fmt.Errorf(`allowed origin %q must be "*" or have the form scheme://host[:port]`, origin)
		}
		policy.hosts[parsed.Hostname()] = true
	}
	return policy, nil
}

// Check returns an error if a page that is not allowed may have sent request.
func (p *OriginPolicy) Check(request *http.Request) error {
	if p.origins["*"] {
		return nil
	}
	// After DNS rebinding a foreign page is on the server's own origin, and only Host shows it.
	host := strings.ToLower((&url.URL{Host: request.Host}).Hostname())
	// A public name has a dot. A health check may send no Host, and nginx sends the name of its upstream block.
	isProxyName := !strings.ContainsAny(request.Host, ".:")
	if p.isLoopbackListener && !isProxyName && !IsLoopbackHost(host) && !p.hosts[host] {
		return function.NewError(errorcode.Forbidden, "Host %.100q is not a loopback name; to serve it through a proxy, add its origin, scheme://host[:port], to --allowed-origins", host)
	}
	origin := strings.ToLower(request.Header.Get("Origin"))
	if origin == "" || p.origins[origin] || isSameOrigin(origin, request) {
		return nil
	}
	if parsed, err := url.Parse(origin); err == nil && IsLoopbackHost(parsed.Hostname()) {
		return nil
	}
	return function.NewError(errorcode.Forbidden, "Origin %.100q is not in --allowed-origins", origin)
}

// isSameOrigin ignores the scheme, which a proxy that terminates TLS changes. If the proxy also replaces
// Host, only the browser's Sec-Fetch-Site tells, which no page can set.
func isSameOrigin(origin string, request *http.Request) bool {
	_, host, found := strings.Cut(origin, "://")
	return found && strings.EqualFold(host, request.Host) || request.Header.Get("Sec-Fetch-Site") == "same-origin"
}

// IsLoopbackHost reports whether host, a name or an IP address, can only be this machine.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || host == "localhost" || strings.HasSuffix(host, ".localhost")
}
