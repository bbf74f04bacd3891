package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

type keyOverrides = map[string]any

// newRSAKey returns a key, and a function that encodes its public part with a certificate.
func newRSAKey(t *testing.T) (*rsa.PrivateKey, func(keyOverrides) string) {
	private, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, private.Public(), private)
	require.NoError(t, err)
	return private, func(overrides keyOverrides) string {
		fields := keyOverrides{
			"kty": "RSA", "kid": "a", "use": "sig", "alg": "RS256", "x5c": [][]byte{certificate},
			"n": base64.RawURLEncoding.EncodeToString(private.N.Bytes()), "e": "AQAB",
		}
		maps.Copy(fields, overrides)
		encoded, err := json.Marshal(fields)
		require.NoError(t, err)
		return string(encoded)
	}
}

func TestKeysAsProvidersPublishThemVerifyTokens(t *testing.T) {
	private, encodeKey := newRSAKey(t)
	for name, overrides := range map[string]keyOverrides{
		"hexadecimal thumbprint": {"x5t": base64.RawURLEncoding.EncodeToString([]byte(strings.Repeat("5A", 20)))},
		"unreadable certificate": {"x5c": "-----BEGIN CERTIFICATE-----", "x5u": "keys.pem", "x5t#S256": "5A:5A"},
		"only a certificate":     {"n": nil, "e": nil},
		"signed standard Base64": {"n": append([]byte{0}, private.N.Bytes()...), "e": "AAEAAQ=="},
		"no optional field":      {"kid": nil, "use": nil, "alg": nil, "x5c": nil},
		"operations and others":  {"key_ops": []string{"sign", "verify", "import"}, "issuer": "https://login.test/{tenantid}", "nbf": 1},
	} {
		runProviderFixture(t, []string{`{"kty":"AKP","alg":"ML-DSA-65","kid":"a"}`, encodeKey(overrides)}, func(t *testing.T, f *providerFixture) {
			_, err := f.authenticator.Authenticate(signToken(t, jwt.SigningMethodRS256, private, "a", nil))
			require.NoError(t, err, name)
		})
	}
}

func TestEachCurveVerifiesItsAlgorithm(t *testing.T) {
	for method, curve := range map[jwt.SigningMethod]elliptic.Curve{
		jwt.SigningMethodES256: elliptic.P256(), jwt.SigningMethodES384: elliptic.P384(), jwt.SigningMethodES512: elliptic.P521(),
	} {
		private, err := ecdsa.GenerateKey(curve, rand.Reader)
		require.NoError(t, err)
		key, err := jwkset.NewJWKFromKey(private.Public(), jwkset.JWKOptions{})
		require.NoError(t, err)
		encoded, err := json.Marshal(key.Marshal())
		require.NoError(t, err)
		runProviderFixture(t, []string{string(encoded)}, func(t *testing.T, f *providerFixture) {
			_, err := f.authenticator.Authenticate(signToken(t, method, private, "", nil))
			require.NoError(t, err, method.Alg())
		})
	}
}

func TestUnusableKeyIsNotReadyAndItsTokensLearnWhy(t *testing.T) {
	private, encodeKey := newRSAKey(t)
	for message, overrides := range map[string]keyOverrides{
		`use "enc"`:           {"use": "enc"},
		`key_ops ["wrapKey"]`: {"key_ops": []string{"wrapKey"}},
		`alg "RSA-OAEP"`:      {"alg": "RSA-OAEP"},
		"has 512 bits":        {"n": private.N.Bytes()[:64]},
		`"oct"`:               {"kty": "oct", "k": "c2VjcmV0"},
		`crv "X25519"`:        {"kty": "OKP", "crv": "X25519", "x": private.N.Bytes()[:32]},
	} {
		runProviderFixture(t, []string{encodeKey(overrides)}, func(t *testing.T, f *providerFixture) {
			require.Error(t, f.authenticator.CheckReady(), message)
		})
		runProviderFixture(t, []string{encodeKey(overrides), formatKey("b")}, func(t *testing.T, f *providerFixture) {
			require.Empty(t, f.authenticate("b"))
			_, err := f.authenticator.Authenticate(signToken(t, jwt.SigningMethodRS256, private, "a", nil))
			require.ErrorContains(t, err, message)
		})
	}
}

func TestClientStandsInOnlyForAMissingAudience(t *testing.T) {
	authenticator := newAuthenticator(t, Config{JWTSecret: testSecret, Audience: "web,phone"})
	for _, test := range []struct {
		claims     jwt.MapClaims
		isAccepted bool
	}{
		{jwt.MapClaims{"aud": []string{"userinfo", "phone"}}, true},
		{jwt.MapClaims{"aud": nil, "client_id": "web", "token_use": "access"}, true},
		{jwt.MapClaims{"aud": nil, "azp": "phone"}, true},
		{jwt.MapClaims{"aud": nil, "client_id": "other"}, false},
		{jwt.MapClaims{"aud": "other", "client_id": "web", "azp": "web"}, false},
		{jwt.MapClaims{"aud": 7, "client_id": "web"}, false},
	} {
		_, err := authenticator.Authenticate(signWithSecret(t, test.claims))
		require.Equal(t, test.isAccepted, err == nil, "%v: %v", test.claims, err)
	}
}

func TestBothIssuersOfGoogleGiveOneIdentity(t *testing.T) {
	authenticator := newAuthenticator(t, Config{JWTSecret: testSecret, Issuer: "https://accounts.google.com"})
	principal, err := authenticator.Authenticate(signWithSecret(t, jwt.MapClaims{"iss": "accounts.google.com"}))
	require.NoError(t, err)
	require.Equal(t, `"https://accounts.google.com"`, principal.Identity["iss"])
	require.True(t, IsExpiredTokenOf(signWithSecret(t, jwt.MapClaims{"iss": "accounts.google.com", "exp": 1}), principal))
}
