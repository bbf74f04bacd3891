package auth

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/readset/readset/internal/server/egress"
)

const (
	providerTimeout  = 5 * time.Second
	maxDocumentBytes = 1 << 20
)

func newProviderKeySet(ctx context.Context, config Config, logger *slog.Logger) (*keySet, error) {
	if config.Issuer == "" || config.Audience == "" {
		return nil, errors.New("an identity provider needs both --jwt-issuer and --jwt-audience")
	}
	keysURL := config.JWKSURL
	if err := checkProviderURL(cmp.Or(keysURL, config.Issuer)); err != nil {
		return nil, err
	}
	return newKeySet(ctx, func(ctx context.Context) ([]json.RawMessage, error) {
		if config.JWKSURL == "" { // each time, since the provider may move its keys
			switch discovered, err := discoverKeysURL(ctx, config.Issuer); {
			case err == nil:
				keysURL = discovered
			case keysURL == "":
				return nil, fmt.Errorf("OpenID Connect discovery of %s: %w", config.Issuer, err)
			default:
				logger.Warn("OpenID Connect discovery failed; using the last URL of the keys", "issuer", config.Issuer, "error", err)
			}
		}
		return fetchKeys(ctx, keysURL)
	}, logger), nil
}

func fetchKeys(ctx context.Context, keysURL string) ([]json.RawMessage, error) {
	var document struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := fetchDocument(ctx, keysURL, &document); err != nil {
		return nil, fmt.Errorf("fetch %s: %w", keysURL, err)
	}
	if document.Keys == nil {
		return nil, fmt.Errorf(`the document at %s has no field "keys"`, keysURL)
	}
	return document.Keys, nil
}

func discoverKeysURL(ctx context.Context, issuer string) (string, error) {
	var document struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	if err := fetchDocument(ctx, strings.TrimSuffix(issuer, "/")+"/.well-known/openid-configuration", &document); err != nil {
		return "", err
	}
	if document.Issuer != issuer {
		return "", fmt.Errorf("the provider's issuer is %q", document.Issuer)
	}
	return document.KeysURL, nil
}

func fetchDocument(ctx context.Context, documentURL string, target any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, documentURL, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Timeout: providerTimeout, Transport: providerTransport{}}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %s", response.Status)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(target)
}

// providerConnections is the connection pool for the identity provider. Tests replace it.
var providerConnections = &http.Transport{
	Proxy: http.ProxyFromEnvironment, HTTP2: egress.NewHTTP2Config(), TLSHandshakeTimeout: providerTimeout, IdleConnTimeout: time.Minute,
}

// providerTransport checks the URL of every request, also of one that follows a redirect.
type providerTransport struct{}

func (providerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := checkProviderURL(request.URL.String()); err != nil {
		return nil, err
	}
	return providerConnections.RoundTrip(request)
}

// checkProviderURL refuses a URL on whose path to the server the keys could be replaced.
func checkProviderURL(providerURL string) error {
	parsed, err := url.Parse(providerURL)
	if err != nil || parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopbackHost(parsed.Hostname())) {
		return fmt.Errorf("identity provider URL %q must use https, or http on loopback", providerURL)
	}
	return nil
}
