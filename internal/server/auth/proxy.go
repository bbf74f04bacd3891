package auth

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// TrustedProxies are the networks whose X-Forwarded-For a server believes.
type TrustedProxies []netip.Prefix

// ParseTrustedProxies takes addresses, and networks such as "10.0.0.0/24".
func ParseTrustedProxies(texts []string) (proxies TrustedProxies, _ error) {
	for _, text := range texts {
		network, err := netip.ParsePrefix(strings.TrimSpace(text))
		if address, addressErr := netip.ParseAddr(strings.TrimSpace(text)); addressErr == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("trusted proxy %q must be an IP address, or a network such as 10.0.0.0/24", text)
		}
		proxies = append(proxies, network)
	}
	return proxies, nil
}

// FindClientAddress returns the host and port of the nearest sender of request that is no trusted proxy. Each proxy appends the
// address of its peer to X-Forwarded-For, so the entries before that sender's are only its claims.
func (p TrustedProxies) FindClientAddress(request *http.Request) string {
	if len(p) == 0 {
		return request.RemoteAddr
	}
	sender, isValid := parseSender(request.RemoteAddr)
	if !isValid {
		return request.RemoteAddr
	}
	for _, entry := range slices.Backward(strings.Split(strings.Join(request.Header.Values("X-Forwarded-For"), ","), ",")) {
		forwarded, isValid := parseSender(strings.TrimSpace(entry))
		if !isValid || !slices.ContainsFunc(p, func(network netip.Prefix) bool { return network.Contains(sender.Addr()) }) {
			break
		}
		sender = forwarded
	}
	return sender.String()
}

// parseSender takes an address with or without a port.
func parseSender(text string) (sender netip.AddrPort, isValid bool) {
	sender, err := netip.ParseAddrPort(text)
	address := sender.Addr()
	if err != nil {
		address, err = netip.ParseAddr(text)
	}
	return netip.AddrPortFrom(address.WithZone("").Unmap(), sender.Port()), err == nil
}
