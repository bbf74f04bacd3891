package client

import (
	"errors"

	"github.com/golang-jwt/jwt/v5"
)

var errIdentityChanged = errors.New("GetToken returned another caller's token before the mutation was answered")

// identity is what the server scopes request ids to. The zero value is an anonymous caller.
type identity struct {
	issuer, subject string
	opaqueToken     string // a token that is not a JWT, such as the admin's
}

// parseIdentity does not verify the token: the server closes the connection if it is invalid.
func parseIdentity(token string) identity {
	var claims jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil {
		return identity{opaqueToken: token}
	}
	return identity{issuer: claims.Issuer, subject: claims.Subject}
}
