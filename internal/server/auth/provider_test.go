package auth

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeysAreNotFetchedOverPlainHTTPAfterARedirect(t *testing.T) {
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Host != "provider.example" {
			http.Redirect(writer, request, "http://provider.example/keys", http.StatusFound)
		}
		fmt.Fprintf(writer, `{"keys":[%s]}`, formatKey("a"))
	}))
	defer provider.Close()
	defer func(original *http.Transport) { providerConnections = original }(providerConnections)
	providerConnections = &http.Transport{Proxy: func(*http.Request) (*url.URL, error) { return url.Parse(provider.URL) }}
	_, err := fetchKeys(t.Context(), provider.URL)
	require.ErrorContains(t, err, `"http://provider.example/keys" must use https`)
}

func TestDiscoveryIsRetriedWhileTheProviderIsDown(t *testing.T) {
	var isUp atomic.Bool
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isUp.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(writer, `{"issuer":"http://%s","jwks_uri":"http://%[1]s/keys","keys":[%s]}`, request.Host, formatKey("a"))
	}))
	defer provider.Close()
	authenticator := newAuthenticator(t, Config{Issuer: provider.URL, Audience: "app"})
	require.ErrorIs(t, authenticator.CheckReady(), errKeysUnavailable)
	isUp.Store(true)
	require.Eventually(t, func() bool { return authenticator.CheckReady() == nil }, time.Minute, 10*time.Millisecond)
}

func TestDiscoveryFollowsAMovedKeySet(t *testing.T) {
	var keyID atomic.Value
	var isDiscoveryDown atomic.Bool
	keyID.Store("a")
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestedID, isKeySet := strings.CutPrefix(request.URL.Path, "/keys/"); isKeySet {
			fmt.Fprintf(writer, `{"keys":[%s]}`, formatKey(requestedID))
		} else if !isDiscoveryDown.Load() {
			fmt.Fprintf(writer, `{"issuer":"http://%s","jwks_uri":"http://%[1]s/keys/%s"}`, request.Host, keyID.Load())
		}
	}))
	defer provider.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // ends the periodic fetches
	keys, err := newProviderKeySet(ctx, Config{Issuer: provider.URL, Audience: "app"}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for _, expectedID := range []string{"a", "b", "b"} {
		isDiscoveryDown.Store(keyID.Swap(expectedID) == "b")
		fetched, err := keys.fetchKeys(t.Context())
		require.NoError(t, err)
		require.JSONEq(t, formatKey(expectedID), string(fetched[0]))
	}
}
