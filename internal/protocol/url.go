package protocol

import (
	"fmt"
	"net/url"
	"strings"
)

// NormalizeURL returns the form of a server's base URL by which clients compare and rank it. That has the host in lower
// case, and no default port, final slash, user or query.
func NormalizeURL(serverURL string) (string, error) {
	parsed, err := url.Parse(serverURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", fmt.Errorf("server URL %q must have the form http://host:port or https://host:port", serverURL)
	}
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]
	return parsed.Scheme + "://" + strings.TrimSuffix(strings.ToLower(parsed.Host), defaultPort) + strings.TrimRight(parsed.EscapedPath(), "/"), nil
}
