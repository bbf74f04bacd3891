package auth

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
)

const (
	testAdminToken = "admin-token-of-the-tests"
	testSecret     = "jwt-secret-of-the-tests-32-bytes-long"
)

func newAuthenticator(t *testing.T, config Config) *Authenticator {
	authenticator, err := New(t.Context(), config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return authenticator
}

// signToken applies overrides to valid claims. A nil value removes the claim.
func signToken(t *testing.T, method jwt.SigningMethod, key any, keyID string, overrides jwt.MapClaims) string {
	claims := jwt.MapClaims{"sub": "alice", "iss": "issuer", "aud": "app", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, overrides)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	token := jwt.NewWithClaims(method, claims)
	token.Header["kid"] = keyID
	signed, err := token.SignedString(key)
	require.NoError(t, err)
	return signed
}

func signWithSecret(t *testing.T, overrides jwt.MapClaims) string {
	return signToken(t, jwt.SigningMethodHS256, []byte(testSecret), "", overrides)
}

func TestValidTokenGivesCanonicalClaims(t *testing.T) {
	authenticator := newAuthenticator(t, Config{JWTSecret: testSecret})
	principal, err := authenticator.Authenticate(signWithSecret(t, jwt.MapClaims{
		"exp": 4102444800, "team": json.RawMessage(`{"b": 9007199254740993, "a": 1}`), function.AuthenticatedClaim: false, function.ClaimNamesClaim: []string{},
	}))
	require.NoError(t, err)
	require.Equal(t, Principal{ExpiresAt: time.Unix(4102444800, 0), Identity: function.Identity{
		"sub": `"alice"`, "iss": `"issuer"`, "aud": `"app"`, "exp": "4102444800",
		"team": `{"a":1,"b":9007199254740993}`, function.AuthenticatedClaim: "true", function.ClaimNamesClaim: `["aud","iss","sub","team"]`,
	}}, principal)
}

func TestTokenFromAClockThatIsAheadIsAccepted(t *testing.T) {
	issueTime := time.Now().Add(notBeforeLeeway / 2).Unix()
	_, err := newAuthenticator(t, Config{JWTSecret: testSecret}).Authenticate(signWithSecret(t, jwt.MapClaims{"nbf": issueTime, "iat": issueTime}))
	require.NoError(t, err)
}

func TestInvalidTokensAreRefused(t *testing.T) {
	authenticator := newAuthenticator(t, Config{JWTSecret: testSecret, Issuer: "issuer", Audience: "app", AdminToken: testAdminToken})
	for _, test := range []struct{ token, message string }{
		{signWithSecret(t, jwt.MapClaims{"exp": time.Now().Add(-time.Second).Unix()}), "expired"},
		{signWithSecret(t, jwt.MapClaims{"exp": nil}), "exp claim is required"},
		{signWithSecret(t, jwt.MapClaims{"nbf": time.Now().Add(2 * notBeforeLeeway).Unix()}), "not valid yet"},
		{signWithSecret(t, jwt.MapClaims{"nbf": 1e19}), "not valid yet"},
		{signWithSecret(t, jwt.MapClaims{"nbf": json.Number("9223372030000000000")}), "not valid yet"},
		{signWithSecret(t, jwt.MapClaims{"nbf": json.Number("1e999")}), "not valid yet"},
		{signWithSecret(t, jwt.MapClaims{"sub": nil}), "sub must be"},
		{signWithSecret(t, jwt.MapClaims{"sub": 7}), "sub must be"},
		{signWithSecret(t, jwt.MapClaims{"iss": "other"}), "invalid issuer"},
		{signWithSecret(t, jwt.MapClaims{"aud": "other"}), "invalid audience"},
		{signWithSecret(t, jwt.MapClaims{"aud": nil}), "aud claim is required"},
		{signToken(t, jwt.SigningMethodHS256, []byte(testSecret+"x"), "", nil), "signature is invalid"},
		{signToken(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "", nil), "signing method none"},
		{testAdminToken + "x", "malformed"},
		{strings.Repeat("x", MaxTokenBytes+1), "the limit is 16384"},
	} {
		principal, err := authenticator.Authenticate(test.token)
		require.ErrorContains(t, err, test.message)
		require.NotContains(t, err.Error(), test.token)
		require.Zero(t, principal)
	}
}

func TestUnsafeConfigurationsAreRefused(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // no request can leave, even if a check is missing
	for message, config := range map[string]Config{
		"the minimum is 16": {AdminToken: "short"},
		"the minimum is 32": {JWTSecret: "short"},
		"not both":          {JWTSecret: testSecret, JWKSURL: "https://provider.invalid"},
		"--jwt-audience":    {Issuer: "https://provider.invalid"},
		"must use https":    {Issuer: "http://provider.invalid", Audience: "app"},
	} {
		_, err := New(ctx, config, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, message)
	}
}

func TestProviderKeysRotate(t *testing.T) {
	keys := map[string]ed25519.PrivateKey{"old": getPrivateKey("old"), "new": getPrivateKey("new")}
	var publishedKeyID atomic.Value
	publishedKeyID.Store("old")
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		keyID := publishedKeyID.Load().(string)
		documents := map[string]any{
			"/.well-known/openid-configuration": map[string]string{"issuer": "http://" + request.Host, "jwks_uri": "http://" + request.Host + "/keys"},
			"/keys":                             map[string]any{"keys": []json.RawMessage{json.RawMessage(formatKey(keyID))}},
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(documents[request.URL.Path]))
	}))
	defer provider.Close()
	authenticator := newAuthenticator(t, Config{Issuer: provider.URL, Audience: "app"})
	authenticate := func(method jwt.SigningMethod, key any, keyID string) error {
		_, err := authenticator.Authenticate(signToken(t, method, key, keyID, jwt.MapClaims{"iss": provider.URL}))
		return err
	}
	require.NoError(t, authenticate(jwt.SigningMethodEdDSA, keys["old"], "old"))
	require.ErrorContains(t, authenticate(jwt.SigningMethodHS256, []byte(keys["old"].Public().(ed25519.PublicKey)), "old"), "signing method HS256")
	publishedKeyID.Store("new")
	require.NoError(t, authenticate(jwt.SigningMethodEdDSA, keys["new"], "new"))
	require.Error(t, authenticate(jwt.SigningMethodEdDSA, keys["old"], "old"))
}

func newRequest(host, origin, token string) *http.Request {
	request := httptest.NewRequest(http.MethodGet, "http://"+host+"/", nil)
	request.Header.Set("Origin", origin)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request
}

func TestCheckAdmin(t *testing.T) {
	const host = "127.0.0.1:7411"
	authenticator := newAuthenticator(t, Config{JWTSecret: testSecret, AdminToken: testAdminToken})
	require.NoError(t, authenticator.CheckAdmin(newRequest(host, "", testAdminToken)))
	require.NoError(t, authenticator.CheckAdmin(newRequest(host, "http://"+host, testAdminToken)))
	require.ErrorContains(t, authenticator.CheckAdmin(newRequest(host, "http://127.0.0.1:5173", testAdminToken)), "cross-origin")
	require.ErrorContains(t, authenticator.CheckAdmin(newRequest(host, "", signWithSecret(t, nil))), "not a JWT")
	require.ErrorContains(t, authenticator.CheckAdmin(newRequest(host, "", "")), "requires the admin token")
	require.ErrorContains(t, newAuthenticator(t, Config{}).CheckAdmin(newRequest(host, "", "")), "disabled")
}

func TestRequiredIdentityRefusesOnlyAnonymousCallers(t *testing.T) {
	authenticator := newAuthenticator(t, Config{JWTSecret: testSecret, IsIdentityRequired: true})
	require.Error(t, authenticator.CheckCaller(Principal{}))
	require.NoError(t, authenticator.CheckCaller(Principal{IsAdmin: true}))
	require.NoError(t, authenticator.CheckCaller(Principal{Identity: function.Identity{"sub": `"alice"`}}))
}

func TestOriginPolicy(t *testing.T) {
	for _, test := range []struct {
		isLoopbackListener bool
		host, origin       string
		isAllowed          bool
	}{
		{true, "127.0.0.1:7411", "", true},
		{true, "[::1]:7411", "http://localhost:5173", true},
		{true, "localhost", "https://APP.example.com", true},
		{true, "app.example.com", "https://app.example.com", true},
		{true, "localhost", "http://app.example.com", false},
		{true, "localhost", "http://localhost.example.com", false},
		{true, "localhost", "null", false},
		{true, "rebound.example.com:7411", "http://rebound.example.com:7411", false},
		{true, "rebound.example.com:7411", "", false},
		{true, "readset", "", true},
		{true, "rebound:7411", "", false},
		{true, "rebound.", "", false},
		{false, "api.example.com", "https://api.example.com", true},
		{false, "api.example.com", "https://other.example.com", false},
	} {
		policy, err := NewOriginPolicy([]string{"https://app.example.com/"}, test.isLoopbackListener)
		require.NoError(t, err)
		require.Equal(t, test.isAllowed, policy.Check(newRequest(test.host, test.origin, "")) == nil, "%+v", test)
	}
	for _, origin := range []string{"app.example.com", "https://app.example.com/path", "https://*.example.com"} {
		_, err := NewOriginPolicy([]string{origin}, true)
		require.ErrorContains(t, err, "scheme://host[:port]")
	}
}

func TestLoadOrCreateSecretReplacesAnEmptyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	created, err := LoadOrCreateSecret(path)
	require.NoError(t, err)
	loaded, err := ReadSecret(path)
	require.NoError(t, err)
	require.Equal(t, created, loaded)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestLoadOrCreateSecretKeepsAPrivateSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data", "secret")
	created, err := LoadOrCreateSecret(path)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(created), minJWTSecretBytes)
	loaded, err := LoadOrCreateSecret(path)
	require.NoError(t, err)
	require.Equal(t, created, loaded)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}
