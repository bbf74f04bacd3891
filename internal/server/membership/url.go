package membership

import (
	"fmt"
	"net/netip"
	"net/url"
	"strings"

	"github.com/readset/readset/internal/protocol"
)

// These bound a line that lists servers.
const maxListedCount, maxURLBytes = 256, 256

// ParseAdvertisedURL returns the normalized form of a URL that is not empty.
func ParseAdvertisedURL(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	normalized, err := protocol.NormalizeURL(text)
	if err != nil {
		return "", fmt.Errorf("--advertise-url: %w", err)
	}
	parsed, _ := url.Parse(text) // NormalizeURL has parsed it
	address, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.User != nil || strings.ContainsAny(text, "?#") || parsed.Hostname() == "" || address.IsUnspecified() || len(text) > maxURLBytes {
		return "", fmt.Errorf("--advertise-url must name a host that clients can dial, in at most %d bytes and with no user, query or fragment", maxURLBytes)
	}
	return normalized, nil
}
