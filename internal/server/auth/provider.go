package auth

import (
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

	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"
)

const (
	providerTimeout   = 5 * time.Second
	maxDiscoveryBytes = 1 << 20
	// keyRefreshInterval bounds how long a withdrawn key stays valid.
	keyRefreshInterval = 5 * time.Minute
	// unknownKeyRefreshInterval bounds the fetches that tokens with unknown key ids can cause.
	unknownKeyRefreshInterval = 10 * time.Second
)

func newProviderKeyfunc(ctx context.Context, config Config, logger *slog.Logger) (jwt.Keyfunc, error) {
	if config.Issuer == "" || config.Audience == "" {
		return nil, errors.New("an identity provider needs both --jwt-issuer and --jwt-audience")
	}
	keysURL := config.JWKSURL
	if keysURL == "" {
		var err error
		if keysURL, err = discoverKeysURL(ctx, config.Issuer); err != nil {
			return nil, fmt.Errorf("OpenID Connect discovery of %s: %w", config.Issuer, err)
		}
	}
	if err := checkProviderURL(keysURL); err != nil {
		return nil, err
	}
	keys, err := keyfunc.NewDefaultOverrideCtx(ctx, []string{keysURL}, keyfunc.Override{
		HTTPTimeout:       providerTimeout,
		RateLimitWaitMax:  providerTimeout,
		RefreshInterval:   keyRefreshInterval,
		RefreshUnknownKID: rate.NewLimiter(rate.Every(unknownKeyRefreshInterval), 1),
		RefreshErrorHandlerFunc: func(string) func(context.Context, error) {
			return func(_ context.Context, err error) {
				logger.Warn("cannot refresh the identity provider's keys", "url", keysURL, "error", err)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	return keys.Keyfunc, nil
}

func discoverKeysURL(ctx context.Context, issuer string) (string, error) {
	if err := checkProviderURL(issuer); err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(issuer, "/")+"/.well-known/openid-configuration", nil)
	if err != nil {
		return "", err
	}
	response, err := (&http.Client{Timeout: providerTimeout}).Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("status %s", response.Status)
	}
	var document struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDiscoveryBytes)).Decode(&document); err != nil {
		return "", err
	}
	if document.Issuer != issuer {
		return "", fmt.Errorf("the provider's issuer is %q", document.Issuer)
	}
	return document.KeysURL, nil
}

// checkProviderURL refuses a URL on whose path to the server the keys could be replaced.
func checkProviderURL(providerURL string) error {
	parsed, err := url.Parse(providerURL)
	if err != nil || parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopbackHost(parsed.Hostname())) {
		return fmt.Errorf("identity provider URL %q must use https, or http on loopback", providerURL)
	}
	return nil
}
