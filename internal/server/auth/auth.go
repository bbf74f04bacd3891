// Package auth decides who a caller is, and which web pages may call a server.
package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

const (
	// MaxTokenBytes bounds a bearer token.
	MaxTokenBytes = 16 << 10
	// minJWTSecretBytes is the output size of HS256, which RFC 7518 requires of its key.
	minJWTSecretBytes  = 32
	minAdminTokenBytes = 16
	// notBeforeLeeway is how far the issuer's clock may be ahead. exp has none: a client refreshes early.
	notBeforeLeeway = time.Minute
)

// Config selects the credentials that a server accepts. The zero value accepts only anonymous
// callers.
type Config struct {
	// AdminToken is the admin credential. Empty disables the admin endpoints.
	AdminToken string
	// JWTSecret verifies HS256, HS384 and HS512 tokens.
	JWTSecret string
	// JWKSURL names the public keys of an identity provider. If it and JWTSecret are empty, it is
	// found from Issuer by OpenID Connect discovery.
	JWKSURL string
	// Issuer and Audience are the required iss and aud claims. A provider needs both, because it
	// signs tokens for other applications too. Commas separate alternatives in Audience.
	Issuer, Audience string
	// IsIdentityRequired refuses anonymous callers.
	IsIdentityRequired bool
}

// HasIdentityProvider reports whether any JWT can be verified.
func (c Config) HasIdentityProvider() bool {
	return c.JWTSecret != "" || c.JWKSURL != "" || c.Issuer != ""
}

// Principal is a verified caller. The zero value is an anonymous one.
type Principal struct {
	Identity  function.Identity
	IsAdmin   bool
	ExpiresAt time.Time // zero if the credential does not expire
}

// Authenticator verifies bearer tokens. It is safe for concurrent use.
type Authenticator struct {
	config         Config
	adminTokenHash [sha256.Size]byte
	parser         *jwt.Parser // nil without an identity provider
	verifyToken    func(parse func(jwt.Keyfunc) error, beginWait WaitHook) error
	keys           *keySet // nil unless verifyToken uses it
}

// New returns an Authenticator, which refreshes a provider's keys until ctx ends.
func New(ctx context.Context, config Config, logger *slog.Logger) (*Authenticator, error) {
	if config.AdminToken != "" && len(config.AdminToken) < minAdminTokenBytes {
		return nil, fmt.Errorf("the admin token has %d bytes; the minimum is %d", len(config.AdminToken), minAdminTokenBytes)
	}
	a := &Authenticator{config: config, adminTokenHash: sha256.Sum256([]byte(config.AdminToken))}
	var algorithms []string
	switch {
	case !config.HasIdentityProvider():
		return a, nil
	case config.JWTSecret == "":
		var err error
		if a.keys, err = newProviderKeySet(ctx, config, logger); err != nil {
			return nil, err
		}
		a.verifyToken = a.keys.verifyToken
		algorithms = append([]string{"ES256", "ES384", "ES512", "EdDSA"}, rsaAlgorithms...)
	case config.JWKSURL != "":
		return nil, errors.New("set either a JWT secret or a JWKS URL, not both")
	case len(config.JWTSecret) < minJWTSecretBytes:
		return nil, fmt.Errorf("the JWT secret has %d bytes; the minimum is %d", len(config.JWTSecret), minJWTSecretBytes)
	default:
		a.verifyToken = func(parse func(jwt.Keyfunc) error, _ WaitHook) error {
			return parse(func(*jwt.Token) (any, error) { return []byte(config.JWTSecret), nil })
		}
		algorithms = []string{"HS256", "HS384", "HS512"}
	}
	a.parser = jwt.NewParser(
		jwt.WithValidMethods(algorithms), jwt.WithExpirationRequired(), jwt.WithJSONNumber(), jwt.WithLeeway(notBeforeLeeway),
	)
	return a, nil
}

// CheckReady returns a retryable *function.Error while there is no key of the identity provider.
func (a *Authenticator) CheckReady() error {
	if a.keys == nil {
		return nil
	}
	return a.keys.checkReady()
}

// Authenticate verifies the admin token or a JWT. An empty token is an anonymous caller. The error
// is a *function.Error that never quotes the token.
func (a *Authenticator) Authenticate(token string) (Principal, error) {
	return a.AuthenticateWithHook(token, func() func() { return func() {} })
}

// WaitHook is called before a wait for the identity provider's keys, and its result afterwards.
type WaitHook func() (endWait func())

// AuthenticateWithHook is Authenticate, which blocks only between the calls of beginWait and of its result.
func (a *Authenticator) AuthenticateWithHook(token string, beginWait WaitHook) (Principal, error) {
	if token == "" {
		return Principal{}, nil
	}
	if len(token) > MaxTokenBytes {
		return Principal{}, newRefusal("token has %d bytes; the limit is %d", len(token), MaxTokenBytes)
	}
	if hash := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(hash[:], a.adminTokenHash[:]) == 1 {
		return Principal{IsAdmin: true}, nil
	}
	if a.parser == nil {
		return Principal{}, newRefusal("token is not the admin token, and this server has no JWT secret or identity provider")
	}
	claims := jwt.MapClaims{}
	err := a.verifyToken(func(findKey jwt.Keyfunc) error {
		_, err := a.parser.ParseWithClaims(token, claims, findKey)
		return err
	}, beginWait)
	if err != nil && !errors.Is(err, errKeysUnavailable) {
		return Principal{}, newRefusal("%s", strings.ReplaceAll(err.Error(), "\n", ": "))
	}
	if err != nil {
		err = errKeysUnavailable
	}
	// No key would make the token of another issuer or audience valid, so its refusal is final even without keys.
	normalizeIssuer(claims, a.config.Issuer)
	if err := cmp.Or(a.config.checkIssuer(claims), a.config.checkAudience(claims), err); err != nil {
		return Principal{}, err
	}
	return newPrincipal(claims)
}

func newPrincipal(claims jwt.MapClaims) (Principal, error) {
	// Request records and limits are keyed by the subject.
	if subject, err := claims.GetSubject(); err != nil || subject == "" {
		return Principal{}, newRefusal("token claim sub must be a non-empty string")
	}
	expiration, err := claims.GetExpirationTime()
	if err != nil {
		return Principal{}, newRefusal("token claim exp: %v", err)
	}
	if !time.Now().Before(expiration.Time) { // the parser has applied notBeforeLeeway to exp too
		return Principal{}, newRefusal("%v: %v", jwt.ErrTokenInvalidClaims, jwt.ErrTokenExpired)
	}
	if notBefore, isNumber := claims["nbf"].(json.Number); isNumber {
		// The parser takes a time that overflows for one in the past. Float64 returns infinity with its only error.
		if seconds, _ := notBefore.Float64(); seconds > float64(time.Now().Add(notBeforeLeeway).Unix()+1) {
			return Principal{}, newRefusal("%v: %v", jwt.ErrTokenInvalidClaims, jwt.ErrTokenNotValidYet)
		}
	}
	identity, err := encodeClaims(claims)
	if err != nil {
		return Principal{}, err
	}
	return Principal{Identity: identity, ExpiresAt: expiration.Time}, nil
}

// encodeClaims puts all names and values in one allocation, since they live as long as a connection.
func encodeClaims(claims jwt.MapClaims) (function.Identity, error) {
	delete(claims, function.AuthenticatedClaim)
	delete(claims, function.ClaimNamesClaim)
	claims[function.ClaimNamesClaim] = slices.DeleteFunc(slices.Sorted(maps.Keys(claims)), func(name string) bool {
		return name == "exp" || name == "iat" || name == "nbf" || name == "jti"
	})
	fields := make([]string, 0, 2*len(claims))
	for name, claim := range claims {
		encoded, err := json.Marshal(claim) // canonical, because it sorts object keys
		if err != nil {
			return nil, newRefusal("token claim %q: %v", name, err)
		}
		fields = append(fields, name, string(encoded))
	}
	identity, text := make(function.Identity, len(claims)+1), strings.Join(fields, "")
	for field := range slices.Chunk(fields, 2) {
		nameEnd, end := len(field[0]), len(field[0])+len(field[1])
		identity[text[:nameEnd]], text = text[nameEnd:end], text[end:]
	}
	identity[function.AuthenticatedClaim] = "true"
	return identity, nil
}

// IsExpiredTokenOf reports whether token has the iss and sub of principal, and an exp that has passed. It does not verify token.
func IsExpiredTokenOf(token string, principal Principal) bool {
	claims := jwt.MapClaims{}
	if len(token) > MaxTokenBytes {
		return false
	}
	if _, _, err := jwt.NewParser(jwt.WithJSONNumber()).ParseUnverified(token, claims); err != nil {
		return false
	}
	normalizeIssuer(claims, strings.Trim(principal.Identity["iss"], `"`))
	for _, name := range []string{"iss", "sub"} {
		if encoded, err := json.Marshal(claims[name]); err != nil || string(encoded) != cmp.Or(principal.Identity[name], "null") {
			return false
		}
	}
	expiration, err := claims.GetExpirationTime()
	return err == nil && expiration != nil && !time.Now().Before(expiration.Time)
}

// AuthenticateRequest verifies the Authorization header of request.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (Principal, error) {
	header := request.Header.Get("Authorization")
	scheme, token, _ := strings.Cut(header, " ")
	if token = strings.TrimSpace(token); header != "" && (!strings.EqualFold(scheme, "Bearer") || token == "") {
		return Principal{}, newRefusal(`the Authorization header must have the form "Bearer TOKEN"`)
	}
	return a.Authenticate(token)
}

// ContainsAdminToken reports whether the admin token is a part of text. Its duration does not depend on the bytes of that token.
func (a *Authenticator) ContainsAdminToken(text string) bool {
	content, token, matchCount := []byte(text), []byte(a.config.AdminToken), 0
	for start := 0; len(token) > 0 && start+len(token) <= len(content); start++ {
		matchCount += subtle.ConstantTimeCompare(content[start:start+len(token)], token)
	}
	return matchCount > 0
}

// CheckCaller returns an error if principal may not call functions.
func (a *Authenticator) CheckCaller(principal Principal) error {
	if a.config.IsIdentityRequired && principal.Identity == nil && !principal.IsAdmin {
		return newRefusal("this server requires a bearer token")
	}
	return nil
}

// CheckAdmin returns an error unless request has the admin credential and comes from no web page
// but the server's own.
func (a *Authenticator) CheckAdmin(request *http.Request) error {
	if origin := request.Header.Get("Origin"); origin != "" && !isSameOrigin(origin, request) {
		return function.NewError(errorcode.Forbidden, "admin endpoints refuse cross-origin requests")
	}
	principal, err := a.AuthenticateRequest(request)
	switch {
	case principal.IsAdmin:
		return nil
	case err == nil && principal.Identity != nil:
		return function.NewError(errorcode.Forbidden, "this endpoint requires the admin token, not a JWT")
	case a.config.AdminToken == "":
		return newRefusal("admin endpoints are disabled: the server was started without --admin-token-file")
	case request.Header.Get("Authorization") != "":
		return newRefusal("this endpoint requires the admin token, and the credential of the request is not that token")
	default:
		return newRefusal("this endpoint requires the admin token as a bearer token")
	}
}

func newRefusal(format string, arguments ...any) error {
	return function.NewError(errorcode.Unauthenticated, format, arguments...)
}
